"""Three leaders of one region go from surviving nothing to surviving a node while one is down. The primaries
make it a voter although it has no copy. It then returns just as another leader is lost. CONTROL=1 lets it
return first."""

import os
import shutil
import time

from by_hand import Cluster, show
from harness import PORT, C, liana, spawn, verdict
from nodes import connect, healthy

cluster = Cluster({"a": 3}, "--survive", "nothing", "--shards", 6)


def where(s):
    return C()("SHARD.REPLICAS", s)[0].decode()


keeper = where(6)
absent, lost = sorted({f"a-leader-{n}" for n in (1, 2, 3)} - {keeper})
cluster.ids = {s: i for s, i in cluster.ids.items() if where(s) == keeper}
cluster.kill(absent)
change = spawn(["reconfigure", "survive", "node", *connect(PORT)], "change.log")
time.sleep(42)
show("waiting " + change.log())
assert not cluster.still_refusing(10), "set-up: writes are refused"
if os.environ.get("CONTROL"):
    cluster.start(absent)
    healthy(PORT)
    time.sleep(15)
    cluster.kill(lost)
else:
    cluster.kill(lost)
    time.sleep(4)
    cluster.start(absent)
    if os.environ.get("WIPE"):
        shutil.rmtree(lost)
        cluster.start(lost)
stopped = cluster.still_refusing(45)
show("at the end " + change.log())
if stopped:
    print(liana("recover", *connect(PORT))[1][:1500])
verdict(
    stopped,
    f"45 s after one leader of three was lost, shards {sorted(stopped)} refuse writes",
)
