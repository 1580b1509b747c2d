"""A load that a follower served whole is still shed long after a hiccup of its leader's disk.

Promise: `OVERLOADED` means that the load is more than the cluster can carry.

Trigger: the leader's reads take 25 ms, and 6,000 misses a second are served. For two seconds the reads take
200 ms. CONTROL=1 leaves that out.

Cause: shedding began at a wait of 60 ms, but ended only below 18, whatever a miss takes without a queue.
"""

import threading

from harness import os, verdict
from nodes import PORT, healthy
from steady_reads import OBJECTS, offer, random_get, slow_disk, start_with_cold_objects

start_with_cold_objects(leaders=1)
healthy(PORT)
slow_disk("a", 25)
if not os.environ.get("CONTROL"):
    threading.Timer(5, slow_disk, ("a", 200)).start()
    threading.Timer(7, slow_disk, ("a", 25)).start()
refused = offer(random_get(range(OBJECTS)), 6000, 20)
assert not any(refused[2:5]), f"set-up: the load was too much before the hiccup: {refused}"
verdict(any(refused[12:]), f"refusals in each second, with a hiccup from 5 to 7: {refused}")
