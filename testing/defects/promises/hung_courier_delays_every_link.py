"""The reads of one leader hang, so it still acknowledges the log, but applies and delivers nothing.

A primary waits 1.2 s for that courier, and forgets this once its outbox is empty. So links stay slow for
as long as the fault lasts, and a few of them that must take turns can run out of time.
"""

import os
import struct
import subprocess
import time
from pathlib import Path

from cluster import healthy, ids_by_shard, must, pipeline, ports, saved, start
from harness import TMP, C, verdict

READS = 1

os.mkdir(f"{TMP}/disks")
source = Path(__file__).resolve().parents[2] / "promises/disk.c"
subprocess.run(["cc", "-O2", "-shared", "-fPIC", source, "-ldl", "-o", f"{TMP}/disk.so"], check=True)
start("--shards", 6, env=os.environ | {"LD_PRELOAD": f"{TMP}/disk.so", "DISKS": f"{TMP}/disks"})
c = C(ports("b-follower-1")[0])
saved(c, "LINK.DEFINE", "likes", "INVERSE", "liked_by")
pipeline(c, [("OBJ.PUT", id, "t", os.urandom(1000)) for id in range(1000, 4000)])
homes = dict(ids_by_shard(c).values())
pairs = [(one, other) for one in homes for other in homes if homes[one] == "b" and homes[other] == "a"]
# A restart moves the rows into tables, and empties the caches.
must("kill", "a-leader-1")
must("start", "a-leader-1")
healthy()


def slowest_block() -> float:
    times = []
    for one, other in pairs:
        began = time.time()
        block = [
            ("MULTI",),
            ("OBJ.PUT", one, "t", ""),
            ("LINK.ADD", one, "likes", other),
            ("OBJ.PUT", other, "t", ""),
            ("EXEC",),
        ]
        times.append(time.time() - began if isinstance(pipeline(c, block)[-1], list) else 5)
    return max(times)


assert slowest_block() < 1, "the control is slow"
with open(f"{TMP}/disks/a-leader-1", "r+b") as control:
    control.write(struct.pack("3i", READS, 0, 0))
pipeline(c, [("OBJ.UPDATE", id, "") for id in range(1000, 4000, 10)])
time.sleep(6)
# Each primary may need one block to find out.
slowest_block()
rounds = []
for _ in range(3):
    time.sleep(2)
    rounds.append(round(slowest_block(), 2))
must("kill", "a-leader-1")
verdict(min(rounds) > 1, f"long after the fault began, the slowest blocks of three rounds took {rounds} s")
