"""A leader dies during `liana reconfigure copies 2`, which takes three voters to five. It must be repaired,
so that the later loss of a second leader stops no writes.
"""

import os
import time

from harness import C, Err, enc, verdict
from operator_tools import Nodes, background, must, tool, until

cluster = Nodes("abc", 3, "--shards", 9, flags=("--snapshot-rate", "2MiB")).boot()
C().many((enc("OBJ.PUT", 1000 + n, "t", os.urandom(30000)) for n in range(600)), 20)
must(tool("reconfigure", "repair-after", "10s"))


def groups():
    return [[name.decode() for name in C()("SHARD.REPLICAS", shard)] for shard in range(10)]


first = next(name for name in cluster.running if name.startswith("c-leader") and name not in groups()[9])
second = next(name for group in groups() if first in group for name in group if name.startswith("b-"))
change = background("change.log", "reconfigure", "copies", 2)
assert until(lambda: "moving" in change.log().split("already moving")[-1], 40, 0.01), "set-up: no move"
cluster.kill(first)
time.sleep(60)
holds = sum(first in group for group in groups())
cluster.kill(second)
time.sleep(15)
client = C()
client.s.sendall(b"".join(enc("OBJ.PUT", id, "t", "after") for id in range(1, 101)))
refused = sum(isinstance(client.read(), Err) for _ in range(100))
verdict(
    holds or refused,
    f"{holds} shards still list the leader; after a second loss, {refused} of 100 writes fail",
)
