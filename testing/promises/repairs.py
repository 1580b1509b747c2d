"""Episodes in a cluster of several cells, which repairs itself while its seats come and go."""

import contextlib
import random
import re
import shutil
import threading
import time
from collections.abc import Iterator

from drills import Drills
from wire import now

REPAIRS = ["die_for_good", "repaired_leader_returns", "mass_absence", "seats_come_and_go"]
# In seconds. No document bounds the time of a repair, so this only tells a slow one from none.
LONGEST_REPAIR = 120


def episodes(rng: random.Random) -> list[str]:
    """A region keeps enough leaders for two cells if at most two of them die."""
    others = rng.sample(["cut_region", "kill_all", "old_disk", "storm", "restart_leader_in_cut"], 3)
    middle = [*REPAIRS, *others]
    return ["prepare", *rng.sample(middle, len(middle)), "die_for_good"]


class Repairs(Drills):
    def seats(self) -> list[str]:
        return [name for it in self.cluster.regions for name in self.cluster.names(it, "follower")[1::2]]

    def prepare(self) -> None:
        self.cluster.must("reconfigure", "repair-after", "5s")
        for name in self.seats():
            node = self.cluster.nodes[name]
            self.cluster.must(
                *("reconfigure", "add", name, "--role", "follower", "--region", node["region"], "--seat"),
                *("--address", node["client"], "--http", node["http"]),
                *("--cluster-address", node["cluster_client"]),
            )
        self.reload()
        assert all(len(cells) > 1 for cells in self.cluster.config["changes"]["cells"]), (
            "a region is one cell"
        )

    @contextlib.contextmanager
    def seats_changing(self) -> Iterator[None]:
        """Three seats are vacant at a time, for long enough to lose their slots or only just too briefly."""
        stop = threading.Event()

        def change(seat: str, rng: random.Random) -> None:
            while not stop.is_set():
                action = rng.choice(["kill", "pause"])
                self.do(action, seat)
                stop.wait(rng.uniform(4, 16))
                self.do("start" if action == "kill" else "resume", seat)
                stop.wait(rng.uniform(1, 10))

        threads = [
            threading.Thread(target=change, args=(seat, random.Random(self.rng.random())))
            for seat in self.rng.sample(self.seats(), 3)
        ]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            stop.set()
            for thread in threads:
                thread.join()

    def await_outlook(self, kind: str, leader: str, *phrases: str) -> None:
        """Records whether `liana status` came to match all of these, with no command from an operator."""
        began, lacking, output = now(), list(phrases), ""
        while lacking and now() < began + LONGEST_REPAIR:
            time.sleep(0.5)
            output = self.cluster.run("status")[1]
            lacking = [phrase for phrase in phrases if not re.search(phrase, output)]
        event = {"k": kind, "f": leader, "t0": began, "t1": now(), "lacking": lacking, "output": output}
        self.log.note(event)

    def await_repair(self, leader: str) -> None:
        self.await_outlook("repair", leader, f"{leader}: away, and holds no replica", " 0 under-replicated")

    def die_for_good(self) -> None:
        """Other leaders restart during the repair. Then another region loses a disk, before any removal."""
        region, other = self.rng.sample(self.cluster.regions, 2)
        with self.seats_changing():
            self.do("kill", dead := self.leader(region))
            shutil.rmtree(self.data(dead))
            del self.cluster.nodes[dead]
            self.nap(4, 7)
            self.kill_leaders_in_turn()
            self.await_repair(dead)
            self.do("start", self.swap_disk(False, self.cluster.names(other, "leader")))
        self.cluster.must("reconfigure", "remove", dead)
        self.reload(dead)

    def repaired_leader_returns(self) -> None:
        """It was only cut off or paused, so it still has its replicas, and followers that trust them."""
        action, leader = self.rng.choice(["isolate", "pause"]), self.leader()
        self.do(action, leader)
        self.hold(leader)
        self.await_repair(leader)
        self.do(*(("heal",) if action == "isolate" else ("resume", leader)))
        self.await_outlook("repair", leader, " 0 under-replicated")
        self.restart(self.leader())

    def mass_absence(self) -> None:
        leaders = self.rng.sample(self.cluster.names(self.region(), "leader"), 2)
        for leader in leaders:
            self.do("kill", leader)
        self.hold(leaders[0], seconds=20)
        self.await_outlook("mass absence", leaders[0], *(f"{leader} .* mass absence" for leader in leaders))
        for leader in leaders:
            self.do("start", leader)

    def seats_come_and_go(self) -> None:
        """One seat is cut off throughout, and keeps serving after it has lost its slots."""
        self.do("isolate", self.rng.choice(self.seats()))
        with self.seats_changing():
            time.sleep(25)
        self.do("heal")
