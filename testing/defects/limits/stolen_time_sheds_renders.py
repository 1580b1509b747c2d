"""A node whose time is stolen makes a follower shed renders, although what is left would serve them all.

Promises: `OVERLOADED` means that the load is more than the cluster can carry, and a hit is refused only
while the follower's thread is short of time (docs/reference/protocol.md, Overload).

Trigger: renders take about a quarter of a follower's core. The follower, and then its leader, is stopped for
100 ms of every 160. CONTROL=1 stops nothing.

Cause: an iteration or a miss that was interrupted counted as a long queue.
"""

import json

from harness import PORT, fault, os, ready, spawn, verdict
from nodes import run

RATE = 20_000
nodes = ["--regions", "a", "--survive", "nothing", "--followers", 1, "--threads", 1]
memory = ["--follower-memory", "8MiB", "--leader-memory", "256MiB"]
assert ready(spawn(["dev", "--dir", "dev", "--port", PORT, *nodes, *memory], "dev.log")).ok
graph = ["--address", f"127.0.0.1:{PORT}", "--users", 6000]
run("bench", "load", *graph)
renders = ["bench", "run", *graph, "--route", "--rate", RATE, "--json", "run.json"]
run(*renders, "--seconds", 3)
failed = {}
for node in ("a-follower-1", "a-leader-1"):
    if not os.environ.get("CONTROL"):
        assert fault("stall", node, "--ms", 100, "--every-ms", 160)[0] == 0
    run(*renders)
    assert fault("heal")[0] == 0
    seconds = json.load(open("run.json"))["regions"]["a"]["seconds"]
    failed[node] = sum(second["failed"] for second in seconds) / sum(second["renders"] for second in seconds)
verdict(
    any(failed.values()),
    ", ".join(f"{share:.2%} of renders failed while {node} stalled" for node, share in failed.items()),
)
