"""The disks of an idle cluster begin to take 1.4 s for each sync, which leaves a write enough time.

Until the first slow commit, followers take their streams for stalled, and hold the writes for too long.
"""

import time

from cluster import healthy, ids_by_shard, must, ports, start
from harness import C, Err, enc, verdict

start("--disk-faults", "--shards", 3)
healthy()
id = next(id for id, home in ids_by_shard(C()).values() if home == "a")
port = ports("b-follower-1")[0]
for region in "abc":
    must("slow-disk", region, "--ms", 1400)
began, writes = time.time(), []
time.sleep(3)
while time.time() < began + 7:
    writes.append((time.time() - began, client := C(port)))
    client.s.sendall(enc("OBJ.PUT", id, "t", "x"))
    time.sleep(0.2)
failed = [f"{sent:.1f}" for sent, client in writes if isinstance(client.read(), Err)]
verdict(failed, f"of {len(writes)} writes, those failed that were sent after these seconds: {failed}")
