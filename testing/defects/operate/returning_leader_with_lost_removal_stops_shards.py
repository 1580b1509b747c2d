"""A leader that a recovery has given up returns with a later config, in which another leader was removed. The
recovered shards are on that one, so the config cannot be carried over and the returning leader stops. But
first its copies make the recovered shards lost, although their voters are intact. CONTROL=1 moves the same
replicas, and removes nobody."""

import os
import time

from absent_from_recovery import Cluster
from harness import PORT, C, verdict
from nodes import connect, put, run, tally

cluster, away = Cluster(), "c-leader-2"
c = C()
ids = dict((c("LOCATE", i)[0], i) for i in range(1, 400))
cluster.copy_machines()
if os.environ.get("CONTROL"):
    for shard in [s for s in range(7) if b"a-leader-2" in c("SHARD.REPLICAS", s)]:
        run("reconfigure", "move", shard, "a-leader-2", "a-leader-1", *connect(PORT))
else:
    run("reconfigure", "remove", "a-leader-2", *connect(PORT))
cluster.raise_epoch(25)
cluster.recover_without(away)
put(PORT, ids.values(), "after the recovery")
cluster.start(away)
time.sleep(25)
seen = tally(PORT, ids.values(), "FRESH")
verdict(
    "refused" in seen,
    f"25 s after the leader's return, reads give {seen}, and its exit code is {cluster.running[away].poll()}",
)
