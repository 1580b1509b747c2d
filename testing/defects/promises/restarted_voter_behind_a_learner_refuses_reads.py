"""As in `voter_behind_a_learner_refuses_reads.py`, but a's last voter restarts too. Its follower's reminder lets it answer, but it takes nothing from b's learner, since
its own disk may be old. So a's follower refuses the shard, although its own replica could answer.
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
must("start", "a-follower-1")
time.sleep(3)
must("kill", "a-leader-3")
must("start", "a-leader-3")
time.sleep(5)
assert C()("OBJ.GET", id)[2] == b"old", "the control failed"
must("start", "b")
time.sleep(10)
replies = [C()("OBJ.GET", id) for _ in range(3)]
refusals = [reply for reply in replies if isinstance(reply, Err)]
verdict(refusals, f"{len(refusals)} of 3 reads were refused, from 10 s into the partition: {replies[-1]}")
