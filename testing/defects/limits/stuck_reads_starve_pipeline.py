"""Through a proxy, reads that wait for an unreachable shard now keep the connection's later reads of healthy,
cached items from being sent, until those get UNAVAILABLE too. A follower's own port answers them, and so did
the proxy before 321a7ede.

Promise 7 (a cut-off region keeps answering reads without options; promise 2 outranks it only item by item),
which the proxy keeps.

Trigger: region a is cut off. One connection pipelines FRESH reads, which must fail, and then plain reads of
cached objects. The FRESH reads are 30 READs, each with 40 LINK items of one id. CONTROL=1 leaves out the
FRESH reads.

Cause: `take_ticket` (tools/proxy/src/connection/pacing.rs) keeps a ticketed part's weight for a second if
items x the *latest* answer's item size (8 KiB if none) exceeds 256 KiB. No answer comes to correct that
guess, so only one window is sent each second."""

import os
import time

from harness import C, Err, enc, verdict
from regions import PROXY, must, proxy, start

ports = start("--shards", 3, "--followers", 1)
F = ports["a-follower-1"]
c = C(F)
c("LINK.DEFINE", "l")
c.many(enc("OBJ.PUT", i, "t", "x") for i in range(200))
time.sleep(1)
[c("OBJ.GET", i) for i in range(200)]
proxy(F)
must("isolate", "a")
time.sleep(float(os.environ.get("WAIT", 3)))
CASES = {
    "list": [enc("READ", *[w for i in range(40) for w in ("LINK", n, "l", i)], "FRESH") for n in range(30)],
}
bad = {}
for case in os.environ.get("CASE", "list").split(","):
    stuck = [] if os.environ.get("CONTROL") else CASES[case]
    for door, port in ("follower", F), ("proxy", PROXY):
        c = C(port)
        t = time.time()
        c.s.sendall(b"".join(stuck + [enc("OBJ.GET", i) for i in range(100, 120)]))
        first = [c.read() for _ in stuck]
        errors = [r for _ in range(20) if isinstance(r := c.read(), Err)]
        print(
            case,
            door,
            f"{time.time() - t:.1f} s,",
            len(errors),
            "of 20 plain reads refused",
            errors[:1],
            str(first[:1])[:90],
        )
        if errors:
            assert door == "proxy"
            bad[case] = len(errors)
verdict(bad, f"of 20 plain reads of cached objects, the proxy refused {bad or 'none'}, and the follower none")
