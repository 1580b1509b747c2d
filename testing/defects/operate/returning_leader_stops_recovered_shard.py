"""A leader that a recovery has given up returns with a later config, in which a shard had moved away from
it, and the catalog to it. Both became lost, although the recovered voters were intact."""

import time

from absent_from_recovery import Cluster
from harness import PORT, C, Err, liana, verdict
from nodes import ask, connect, run, saved


def replicas(shard):
    return [name.decode() for name in C(PORT)("SHARD.REPLICAS", shard)]


def sibling(leader):
    return leader[:-1] + {"1": "2", "2": "1"}[leader[-1]]


cluster = Cluster()
away = next(sibling(name) for name in replicas(6) if name.startswith("c"))
moved = next(shard for shard in range(6) if away in replicas(shard))
cluster.copy_machines()
for shard in (moved, 6):
    for source in replicas(shard):
        run("reconfigure", "move", shard, source, sibling(source), *connect(PORT))
cluster.raise_epoch(30)
cluster.recover_without(away)
one = next(i for i in range(1, 3000) if C(PORT)("LOCATE", i)[0] == moved)
saved(PORT, "OBJ.PUT", one, "t", "after the recovery")
cluster.start(away)
time.sleep(25)
reply, (status, _) = ask(PORT, "OBJ.GET", one), liana("status", *connect(PORT))
verdict(
    isinstance(reply, Err) or status != 0,
    f"25 s after the leader's return, a read gives {reply}, and the status exits with {status}",
)
