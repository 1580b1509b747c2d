"""The links between regions lose many packets, but none is cut. Regions a and b are near each other, and so
keep committing writes. Region c is far away. Its follower may refuse reads, but no answer may lack a write
that was acknowledged over five seconds before.
"""

import os
import time

from cluster import healthy, ids_by_shard, must, ports, saved, start
from harness import C, Err, enc, verdict

LOSS, SECONDS = os.environ.get("LOSS", "0.3"), int(os.environ.get("DURATION", 90))
start("--survive", "node", rtt=[[0, 2, 300], [2, 0, 300], [300, 300, 0]])
port = ports("c-follower-1")[0]
id = next(id for id, home in ids_by_shard(C()).values() if home == "a")
saved(C(port), "OBJ.PUT", id, "t", 0)
healthy()
must("degrade", "--jitter-ms", 120, "--loss", LOSS)
writer, acknowledged, reads = C(), {}, []
for number in range(1, 5 * SECONDS):
    if not isinstance(writer("OBJ.PUT", id, "t", number), Err):
        acknowledged[number] = time.time()
    reads.append((C(port), time.time()))
    reads[-1][0].s.sendall(enc("OBJ.GET", id))
    time.sleep(0.2)
ages = []
for reader, sent_at in reads:
    if not isinstance(reply := reader.read(), Err):
        ages.append(
            max([0, *(sent_at - at for number, at in acknowledged.items() if number > int(reply[2]))])
        )
assert len(acknowledged) > len(reads) / 2, "too few writes were saved"
stale = sum(age > 5 for age in ages)
verdict(
    stale,
    f"{stale} of {len(ages)} answers were over 5 s stale, the worst {max(ages):.1f} s; "
    f"{len(reads) - len(ages)} reads were refused",
)
