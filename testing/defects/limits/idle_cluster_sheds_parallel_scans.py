"""An idle cluster answers `OVERLOADED` to all but 64 of the parts of a scan that start together.

The contract: `OVERLOADED` means that "the load is more than the cluster can carry", and `PART` divides a
scan among workers that run side by side. No document limits their number.

Trigger: 120 workers each make the first call of one part of a scan of 120 shards, which hold 500 small
objects, at one follower. CONTROL=1 has 60 workers.

Cause: `TypeScans::submit` (core/follower/src/reads/type_scans.rs) counts a scan against `MAX_SCANS` while
it only waits for its shard's barrier, a round trip to another region, and refuses the rest instead of
queueing them.
"""

import collections
import time

from harness import PORT, C, Err, enc, os, verdict
from nodes import put
from regions import start

SHARDS = 120
parts = 60 if os.environ.get("CONTROL") else SHARDS
start("--shards", SHARDS, "--followers", 1)
put(PORT, range(1, 501), "x")
time.sleep(3)
workers = [C() for _ in range(parts)]
for part, c in enumerate(workers):
    c.s.sendall(enc("OBJ.SCAN", "t", 0, "PART", part, parts))
outcomes = collections.Counter(reply if isinstance(reply := c.read(), Err) else "ok" for c in workers)
verdict(
    any(outcome.startswith("OVERLOADED") for outcome in outcomes),
    f"the first calls of {parts} parts: {dict(outcomes)}",
)
