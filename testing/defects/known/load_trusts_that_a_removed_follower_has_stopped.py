"""A bulk load is told that a removed follower has stopped. It is only frozen and cut off, and its clients
later read from before the load. The command hears what it would hear from a machine that hangs for good.
"""

import signal
import time

from harness import PORT, verdict
from operator_tools import Nodes, must, tally, tool, until

IDS, REMOVED = range(1, 101), "a-follower-2"
cluster = Nodes("a", 1, "--survive", "nothing", "--shards", 4, followers=2).boot()
assert until(lambda: tally(cluster.port[REMOVED], IDS) == {"absent": 100}, 20), "set-up: it does not serve"
cluster.signal(signal.SIGSTOP, REMOVED)
time.sleep(5)
must(tool("reconfigure", "remove", REMOVED))
with open("people.csv", "w") as file:
    file.write("id,data\n" + "".join(f"{id},loaded\n" for id in IDS))
must(tool("import", "--bulk", "--objects", "person", "people.csv", "--stopped", REMOVED))
assert until(lambda: tally(PORT, IDS) == {"loaded": 100}, 20), "set-up: the load is not shown"
cluster.kill("a-leader-1")
cluster.signal(signal.SIGCONT, REMOVED)
time.sleep(8)
shown = tally(cluster.port[REMOVED], IDS)
verdict("absent" in shown, f"after the load, the follower that was said to have stopped shows {shown}")
