"""A slow disk makes a follower shed over half of a load that the leader could carry, for as long as the disk
is slow.

Promise (docs/reference/protocol.md, new in 6ec87403): "Nor does a slow disk go on causing [shedding] once the
leader has room."

Trigger: the leader's reads take 200 ms (MS), and 500 misses a second come with priorities. CONTROL=1 sends
100 a second. That the leader has room is shown first, by a batch of 2,000 misses.

Likely cause, by reading: `Leader::step` (core/follower/src/overload/miss_wait.rs) raises the base by at most
4 ms in a step with few misses, but lowers it whenever a step's fills were quick, as those from the leader's
cache are."""

import os
import random
import time

from harness import TMP, C, Err, enc, verdict
from steady_reads import OBJECTS, offer, random_get, slow_disk, start_with_cold_objects

os.chdir(TMP)
start_with_cold_objects(1)
slow_disk("a-leader-1", int(os.environ.get("MS", 200)))
rate = 100 if os.environ.get("CONTROL") else int(os.environ.get("RATE", 500))
cs = [C() for _ in range(100)]
t = time.time()
[c.s.sendall(b"".join(enc("OBJ.GET", random.randrange(OBJECTS)) for _ in range(20))) for c in cs]
ok = sum(not isinstance(c.read(), Err) for c in cs for _ in range(20))
print(f"the leader answers {ok / (time.time() - t):.0f} misses a second")
time.sleep(2)
refused = offer(random_get(range(OBJECTS)), rate, 25)
verdict(sum(refused[15:]) > rate, f"of {rate} reads a second, these were refused: {refused}")
