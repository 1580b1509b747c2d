"""Episodes that watch a seat leave and return, and that count what idle nodes send as their region grows."""

import asyncio
import re
import statistics
import time
import urllib.request
from typing import Any

from balancing import Balancing
from faults import Cluster
from wire import connect, now

FLEETS = ["vacate_a_seat", "cut_off_a_seat", "compare_idle_regions"]


def metric(node: dict[str, Any], name: str) -> float:
    with urllib.request.urlopen(f"http://{node['http']}/metrics") as reply:
        return sum(map(float, re.findall(rf"^{name}\S* (\S+)", reply.read().decode(), re.MULTILINE)))


class Fleets(Balancing):
    def listings(self, seat: str) -> list[bool]:
        """Whether another follower of its region names it in `TOPOLOGY`, and in `CLUSTER SLOTS`."""
        node = self.cluster.nodes[seat]
        other = next(it for it in self.plan["followers"] if it["region"] == node["region"])

        async def ask() -> list[bool]:
            connection = await connect(self.log, other, "resp", "operator")
            nodes, ranges = await connection.raw("TOPOLOGY"), await connection.raw("CLUSTER", "SLOTS")
            connection.close()
            owners = [f"{it[2][0]}:{it[2][1]}" for it in ranges]
            return [seat in [it[0] for it in nodes], node["cluster_client"] in owners]

        return asyncio.run(ask())

    def vacate_a_seat(self) -> None:
        self.do("kill", seat := self.rng.choice(self.seats()))
        self.await_value("vacant", lambda: [*self.listings(seat), self.status()[0]], lambda it: not any(it))
        self.do("start", seat)
        self.await_value("taken", lambda: self.listings(seat), all)

    def cut_off_a_seat(self) -> None:
        node = self.rng.choice([it for it in self.plan["followers"] if it["name"] in self.seats()])
        read = [["OBJ.GET", 2**40]]
        self.ask("cached", read * 20, [node])
        self.do("isolate", node["name"])
        self.await_value("vacant", lambda: self.listings(node["name"]), lambda it: not any(it))
        self.ask("cut-off seat", read, [node])
        self.do("heal")
        self.await_value("taken", lambda: self.listings(node["name"]), all)

    def compare_idle_regions(self) -> None:
        self.log.note({"k": "idle", "t0": now(), "small": self.idle(16), "large": self.idle(48)})

    def idle(self, size: int) -> dict[str, float]:
        """The median node's connections and bytes a second, in another cluster with so many of each role."""
        (folder := self.cluster.dev.with_name(f"idle-{size}")).mkdir()
        flags = ["--regions", "a", "--leaders", size, "--followers", size, "--shards", 20 * size]
        flags += ["--threads", 1, "--follower-memory", "1MiB", "--leader-memory", "1MiB"]
        cluster = Cluster(
            self.cluster.program, folder, flags, self.cluster.port + 400, {}, self.cluster.program
        )
        try:
            time.sleep(40)
            nodes, sent = cluster.nodes, "liana_peer_sent_bytes_total"
            before = {name: (metric(node, sent), now()) for name, node in nodes.items()}
            time.sleep(20)
            figures = {
                "bytes": {
                    name: (metric(nodes[name], sent) - n) / (now() - t) for name, (n, t) in before.items()
                },
                "connections": {name: metric(node, "liana_peer_connections") for name, node in nodes.items()},
            }
        finally:
            cluster.stop()
        return {
            f"{role}'s {what}": statistics.median(values[name] for name in cluster.names(role=role))
            for what, values in figures.items()
            for role in ("leader", "follower")
        }
