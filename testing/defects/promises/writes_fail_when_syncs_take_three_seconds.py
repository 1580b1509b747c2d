"""Every sync takes three seconds, and no node is lost.

A write waits for the sync in progress and for its own. That is up to six seconds, so writes end in UNKNOWN.
"""

import time

from cluster import healthy, ids_by_shard, must, start
from harness import C, Err, verdict

start("--disk-faults", "--shards", 3)
healthy()
id = next(id for id, home in ids_by_shard(C()).values() if home == "a")
for region in "abc":
    must("slow-disk", region, "--ms", 3000)
time.sleep(5)
replies = [C()("OBJ.PUT", id, "t", n) for n in range(6)]
failed = [reply for reply in replies if isinstance(reply, Err)]
verdict(failed, f"{len(failed)} of {len(replies)} writes failed")
