"""Region c is lost, and the cluster is to go from surviving a node to surviving a region. The moves wait, as
they should, since a shard would survive no further failure. Then one voter restarts, which takes seconds. Its
primary judges by that moment that the shard "could not before", and gives the lost region its vote for good.
With every leader of a and b back, the loss of one node now stops the shard. CONTROL=1 leaves out the
restart."""

import os
import signal
import time

from by_hand import Cluster, show
from harness import PORT, spawn, verdict
from nodes import connect, run, stop

cluster = Cluster({"a": 3, "b": 3, "c": 3}, "--survive", "node", "--shards", 6)
run("reconfigure", "home", "a", *range(6), *connect(PORT))
cluster.kill("c-leader-1", "c-leader-2", "c-leader-3", "c-follower-1")
change = spawn(["reconfigure", "survive", "region", *connect(PORT)], "change.log")
time.sleep(42)
show("waiting " + change.log())
assert not cluster.still_refusing(10), "set-up: writes are refused"
if not os.environ.get("CONTROL"):
    if os.environ.get("PAUSE"):
        cluster.running["a-leader-3"].send_signal(signal.SIGSTOP)
        time.sleep(3)
        cluster.running["a-leader-3"].send_signal(signal.SIGCONT)
    else:
        stop(cluster.running["a-leader-3"])
        time.sleep(3)
        cluster.start("a-leader-3")
time.sleep(15)
show("after the restart")
assert not cluster.still_refusing(10), "set-up: writes are refused"
cluster.kill("b-leader-1")
stopped = cluster.still_refusing(int(os.environ.get("WAIT", 45)))
show("after the loss")
verdict(
    stopped,
    f"long after the loss of b-leader-1, shards {sorted(stopped)} refuse writes",
)
