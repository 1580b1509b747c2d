"""Region c misses a write. Regions a and c are then cut off from b together, and all of a restarts, so its replica has the write but may not answer.
c's follower hears of that newer replica, and refuses the shard for as long as the partition lasts, although its own replica could answer.
It hears the same as in `stale_beside_an_unproven_replica.py`, where nothing is cut off, b is still opening its store, and the older answer is forbidden.
"""

from cluster import *

start()
port = ports("c-follower-1")[0]
id = next(id for id, home in ids_by_shard(C()).values() if home == "a")
saved(C(port), "OBJ.PUT", id, "t", "old")
healthy()
must("isolate", "c")
time.sleep(6)
saved(C(), "OBJ.PUT", id, "t", "new")
time.sleep(2)
assert C(port)("OBJ.GET", id)[2] == b"old", "the control failed"
must("kill", "a")
must("kill", "b-leader-1")
must("heal")
must("isolate", "b")
must("start", "b-leader-1")
must("start", "a")
time.sleep(10)
replies = [C(port)("OBJ.GET", id) for _ in range(3)]
refusals = [reply for reply in replies if isinstance(reply, Err)]
verdict(refusals, f"{len(refusals)} of 3 reads were refused, from 10 s into the partition: {replies[-1]}")
