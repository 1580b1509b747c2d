"""Region c misses a write. Both other leaders then die, the partition heals, and they are started again on
disks that take 400 ms. They are silent while they open their stores, but c is not cut off, so its follower
must not serve its stale copy.
"""

import time

from cluster import healthy, ids_by_shard, must, ports, saved, start
from harness import C, enc, verdict

start("--disk-faults")
port = ports("c-follower-1")[0]
id = next(id for id, home in ids_by_shard(C()).values() if home == "a")
saved(C(port), "OBJ.PUT", id, "t", "old")
healthy()
must("isolate", "c")
time.sleep(6)
saved(C(), "OBJ.PUT", id, "t", "new")
for leader in ["a-leader-1", "b-leader-1"]:
    must("kill", leader)
    must("slow-disk", leader, "--ms", 400)
must("heal")
time.sleep(3)
for leader in ["a-leader-1", "b-leader-1"]:
    must("start", leader)
time.sleep(5)
readers = []
for _ in range(120):
    readers.append(C(port))
    readers[-1].s.sendall(enc("OBJ.GET", id))
    time.sleep(0.5)
stale = [5 + at / 2 for at, reader in enumerate(readers) if reader.read()[2] == b"old"]
verdict(stale, f"of 120 reads, those that were sent these seconds after the start were stale: {stale}")
