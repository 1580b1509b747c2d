"""With no fault and no load, a proxy refuses a pipeline of 60 small ATOMIC FRESH plans if other reads come
between them, as on any multiplexed connection. A follower answers it in one round trip, and so did the proxy
before 321a7ede.

Promises: with no fault 99% of ATOMIC reads are answered (API.md); `UNAVAILABLE` means that a read cannot be
answered rightly.

Trigger: regions 150 ms apart. One connection sends 60 times an OBJ.GET of a cached object of 1 KB, and `PLAN
RANGE id l 0 300 OBJ @1 ATOMIC FRESH` on a list of three links. CONTROL=1 leaves out the OBJ.GETs.

Cause: `take_ticket` (tools/proxy/src/connection/pacing.rs) multiplies the most items that the plan could read
by the size of the *latest* answer, which is the OBJ.GET's. So the plan keeps its weight, which fills the
window, and each plan waits for the one before."""

import collections
import os
import time

from harness import C, Err, enc, verdict
from regions import PROXY, proxy, start

F = start("--shards", 3, "--followers", 1, rtt=150)["a-follower-1"]
c = C(F)
c("LINK.DEFINE", "l")
far = next(i for i in range(2, 99) if c("LOCATE", i)[1] == b"b")
c.many([enc("OBJ.PUT", 1, "t", "x" * 1000), *(enc("LINK.ADD", far, "l", i) for i in range(500, 503))])
proxy(F)
time.sleep(2)
plan = enc("PLAN", "RANGE", far, "l", 0, 300, "OBJ", "@1", "ATOMIC", "FRESH")
commands = ([plan] if os.environ.get("CONTROL") else [enc("OBJ.GET", 1), plan]) * 60
errors = {}
for door, port in ("follower", F), ("proxy", PROXY):
    c, t = C(port), time.time()
    c.s.sendall(b"".join(commands))
    errors[door] = [r for _ in commands if isinstance(r := c.read(), Err)]
    print(door, f"{time.time() - t:.1f} s", collections.Counter(errors[door]))
assert not errors["follower"]
verdict(
    errors["proxy"],
    f"the proxy refused {len(errors['proxy'])} of {len(commands)} reads, and the follower none",
)
