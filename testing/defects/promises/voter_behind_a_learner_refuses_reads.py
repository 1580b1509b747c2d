"""With `survive = "node"`, one of a's three voters misses a write, and the other two die. Regions a and b are then cut off from c together, and all of b restarts, as does a's follower.
b's learner has the write, but may not answer a follower that never knew it, so unless a's voter takes it from that learner, a's follower refuses the shard, although its own replica could answer.
"""

from cluster import *

start("--survive", "node")
id = next(id for id, home in ids_by_shard(C()).values() if home == "a")
saved(C(), "OBJ.PUT", id, "t", "old")
healthy()
must("isolate", "a-leader-3")
time.sleep(6)
saved(C(), "OBJ.PUT", id, "t", "new")
time.sleep(2)
for target in ["a-leader-1", "a-leader-2", "a-follower-1", "b"]:
    must("kill", target)
must("heal")
must("isolate", "c")
must("start", "b")
must("start", "a-follower-1")
time.sleep(10)
replies = [C()("OBJ.GET", id) for _ in range(3)]
refusals = [reply for reply in replies if isinstance(reply, Err)]
verdict(refusals, f"{len(refusals)} of 3 reads were refused, from 10 s into the partition: {replies[-1]}")
