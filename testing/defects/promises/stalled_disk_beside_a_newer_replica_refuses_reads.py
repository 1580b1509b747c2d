"""As in `region_without_replica_beside_a_newer_one_refuses_hits.py`, but c's leader runs, and only its disk is stalled. So it cannot save the write that it is sent by a's replica.
c's follower refuses the shard, although it has the object cached.
"""

from cluster import *

start("--disk-faults")
port = ports("c-follower-1")[0]
id = next(id for id, home in ids_by_shard(C()).values() if home == "a")
saved(C(port), "OBJ.PUT", id, "t", "old")
healthy()
must("isolate", "c")
must("kill", "c-follower-1")
must("start", "c-follower-1")
time.sleep(6)
saved(C(), "OBJ.PUT", id, "t", "new")
time.sleep(2)
assert C(port)("OBJ.GET", id)[2] == b"old"
must("slow-disk", "c-leader-1", "--ms", 60_000)
time.sleep(4)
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
