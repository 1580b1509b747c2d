"""Region c misses a write. All of region a and b's leader then die, the partition heals, and both are started again, b's leader on a disk that takes 400 ms.
a's replica has the write, but may not answer, and b is silent while it opens its store. c's follower must refuse, and not serve its stale copy.
"""

from cluster import *

start("--disk-faults")
port = ports("c-follower-1")[0]
id = next(id for id, home in ids_by_shard(C()).values() if home == "a")
saved(C(port), "OBJ.PUT", id, "t", "old")
healthy()
must("isolate", "c")
time.sleep(6)
saved(C(), "OBJ.PUT", id, "t", "new")
time.sleep(2)
must("kill", "a")
must("kill", "b-leader-1")
must("heal")
must("slow-disk", "b-leader-1", "--ms", 400)
must("start", "b-leader-1")
must("start", "a")
time.sleep(5.5)
reply = C(port)("OBJ.GET", id)
verdict(reply[2] == b"old", f"over 5 s after every link was restored and every process started, the answer was {reply}")
