"""Every sync takes 1.4 s, and clients write about 400 KB a second.

Each flush begins a new file of the log, whose first commit waits for five syncs in a row.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import healthy, must, start
from harness import C, Err, verdict

start("--disk-faults", "--shards", 3)
healthy()
for region in "abc":
    must("slow-disk", region, "--ms", 1400)
time.sleep(8)


def write(id: int) -> int:
    client = C()
    return sum(isinstance(client("OBJ.PUT", id, "t", os.urandom(50_000)), Err) for _ in range(15))


failed = sum(ThreadPoolExecutor(20).map(write, range(20)))
verdict(failed, f"{failed} of 300 writes failed")
