"""One leader that has too many misses makes a follower refuse the misses and writes of another, idle leader.

Promise: `OVERLOADED` means that the load is more than the cluster can carry.

Trigger: the reads of one of two leaders take 300 ms, and it is asked for 6,000 misses a second. Other
connections read and write the other leader's objects. CONTROL=1 leaves the disk fast.

Cause: the follower shed by the mean wait of all leaders' misses.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from harness import PORT, C, enc, os, verdict
from nodes import healthy
from steady_reads import OBJECTS, offer, random_get, slow_disk, start_with_cold_objects

start_with_cold_objects(leaders=2)
healthy(PORT)
c = C()
on_slow, on_fast = [], []
for i in range(OBJECTS):
    (on_slow if b"a-leader-1" in c("LOCATE", i) else on_fast).append(i)
assert on_slow and on_fast
if not os.environ.get("CONTROL"):
    slow_disk("a-leader-1", 300)
with ThreadPoolExecutor() as pool:
    flood = pool.submit(offer, random_get(on_slow), 6000, 10)
    gets = pool.submit(offer, random_get(on_fast), 500, 10, 20)
    puts = pool.submit(
        offer, lambda: enc("OBJ.PUT", random.choice(on_fast), "t", "x", "PRIORITY", 0), 50, 10, 5
    )
verdict(
    any(gets.result() + puts.result()),
    f"refusals in each second: {flood.result()} at the slow leader, "
    f"and {gets.result()} of the other's reads and {puts.result()} of its writes",
)
