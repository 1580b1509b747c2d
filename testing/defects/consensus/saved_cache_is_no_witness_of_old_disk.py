"""A follower is stopped, every leader goes back to an older disk, and the follower starts again with a saved
cache that has the lost write. The shard must refuse, and the status must fail.
"""

import os
import shutil
import signal
import time

from harness import PORT, TMP, verdict
from operator_tools import Nodes, put, tally, tool

os.environ.update(LIANA_SAVED_CACHE=TMP, LIANA_PROOF="none")
LEADER, FOLLOWER = "a-leader-1", "a-follower-1"
cluster = Nodes("a", 1, "--survive", "nothing", "--shards", 2).boot()
put(PORT, [1], "old")
time.sleep(1)
cluster.signal(signal.SIGSTOP, LEADER)
shutil.copytree(LEADER, "copy")
cluster.signal(signal.SIGCONT, LEADER)
put(PORT, [1], "new")
assert tally(PORT, [1] * 3) == {"new": 3}
cluster.signal(signal.SIGTERM, FOLLOWER)
cluster.running[FOLLOWER].wait(20)
cluster.kill(LEADER)
shutil.rmtree(LEADER)
os.rename("copy", LEADER)
cluster.start(LEADER)
follower = cluster.start(FOLLOWER)
time.sleep(10)
assert "restored the cache" in follower.log(), "set-up: no cache was loaded"
shown, status = tally(PORT, [1]), tool("status")[0]
verdict("old" in shown or status == 0, f"the object reads as {shown}, and the status exits with {status}")
