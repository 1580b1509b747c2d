"""In a cluster of 51 nodes, region c misses some writes while it is cut off. Regions a and b then die, and both are started again, b on very slow disks.
No shard has a primary until b is up. c's follower asks only a few remote leaders at a time, and serves a shard's stale copy until that shard's turn has come.
"""

from cluster import *

start("--leaders", 16, "--shards", 48, "--disk-faults")
port = ports("c-follower-1")[0]
ids = [id for id, home in ids_by_shard(C(), tries=2000).values() if home != "c"]
C().many(enc("OBJ.PUT", id, "t", "old") for id in ids)
healthy()
gets = [("OBJ.GET", id) for id in ids]
assert all(reply[2] == b"old" for reply in pipeline(C(port), gets))
must("isolate", "c")
time.sleep(7)
C().many(enc("OBJ.PUT", id, "t", "new") for id in ids)
time.sleep(0.5)
must("kill", "a")
must("kill", "b")
must("heal")
must("slow-disk", "b", "--ms", 1000)
must("start", "b")
must("start", "a")
healed, late = time.time(), []


def probe():
    sent, readers = time.time() - healed, [C(port) for _ in gets]
    for reader, get in zip(readers, gets):
        reader.s.sendall(enc(*get))
    late.extend(sent for reader in readers if reader.read()[2] == b"old")


time.sleep(5.5)
while time.time() < healed + 15:
    probe()
    time.sleep(0.5)
verdict(late, f"{len(late)} answers were stale over 5 s after every link was restored and every process started, the last after {max(late, default=0):.1f} s")
