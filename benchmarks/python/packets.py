"""Counts each node's connections and packets, for benchmarks/measure/packets.sh.

Packets are those of both directions, with TCP's acknowledgments.
Times and rates are in the cluster's slowed time.
"""

import asyncio
import os
import time
from collections.abc import Iterable
from statistics import mean

from defects.scale.many_machines import COUNTERS, SLOW, Cluster, Port, gauges, now

NODES = int(os.environ["NODES"])
RATE = int(os.environ.get("RATE", "100"))
WINDOW_SECONDS = 5
# Long enough for the connections that a start or a load has made to be closed as idle.
SETTLING_SECONDS = 10
USERS = 2000
HEADING = """\
           | connections: mean, most | follower's packets/s | leader's: mean, most     | dials | switch
           |    follower      leader |   clients    leaders |   followers      leaders |    /s | late ms"""


def wait(seconds: float) -> None:
    time.sleep(max(0, seconds) * SLOW)


def spread(values: Iterable[float]) -> str:
    values = list(values)
    return f"{mean(values):5.0f} {max(values):5.0f}"


async def count_connections(nodes: list[Port]) -> list[float]:
    pages = await asyncio.gather(*map(gauges, nodes))
    return [page["peer_connections"] for page in pages if page]


def print_window(cluster: Cluster, name: str, lost_region: int | None = None) -> None:
    """Counts for a few seconds. The nodes of a lost region are left out, except from the dials."""
    cluster.words[4] = 0
    before, began = cluster.counters(), now()
    wait(WINDOW_SECONDS)
    after, seconds, late_ms = cluster.counters(), now() - began, cluster.words[4] / 1e6

    def rates(nodes: list[Port], *kinds: str) -> list[float]:
        columns = [COUNTERS.index(kind) for kind in kinds]
        return [sum(after[node][i] - before[node][i] for i in columns) / seconds for node in nodes]

    followers = [node for node in cluster.followers if node.region != lost_region]
    leaders = [node for node in cluster.leaders if node.region != lost_region]
    connections = [spread(asyncio.run(count_connections(tier))) for tier in (followers, leaders)]
    print(
        f"{name:10} | {connections[0]} {connections[1]} |"
        f" {mean(rates(followers, 'app')):9.0f} {mean(rates(followers, 'local', 'remote')):10.0f} |"
        f" {spread(rates(leaders, 'local', 'remote'))}  {spread(rates(leaders, 'raft'))} |"
        f" {sum(rates(cluster.nodes, 'dials')):5.0f} | {late_ms:7.0f}",
        flush=True,
    )


def render_feeds(cluster: Cluster) -> None:
    load = cluster.bench(1, "load", USERS)
    assert load.wait(200 * SLOW) == 0, load.log()
    wait(SETTLING_SECONDS)
    start, warm_up = int(now()) + 2, 4
    flags = ["--rate", RATE * NODES // 5, "--no-metrics", "--start-at", start, "--warm-up", warm_up]
    flags += ["--seconds", 2 * WINDOW_SECONDS + 2]
    benches = [cluster.bench(region, "run", USERS, *flags) for region in range(5)]
    wait(start + warm_up - now())
    for _ in range(2):
        print_window(cluster, "renders")
    for bench in benches:
        assert bench.wait(60 * SLOW) == 0, bench.log()


def main() -> None:
    cluster = Cluster(NODES)
    print(f"\n{NODES} nodes, {len(cluster.leaders)} leaders and {cluster.shards} shards, slowed {SLOW} times")
    print(HEADING, flush=True)
    wait(SETTLING_SECONDS)
    for _ in range(2):
        print_window(cluster, "idle")
    if RATE:
        render_feeds(cluster)
    if os.environ.get("CUT", "1") == "1":
        cluster.cut(0)
        for _ in range(2):
            print_window(cluster, "region cut", lost_region=0)


main()
