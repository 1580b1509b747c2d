"""An idle proxy answers a short pipeline of wide plans only in part, with `OVERLOADED` among each plan's
items.

Promise: `OVERLOADED` means that the load is more than the cluster can carry, and "a plan is shed whole or
not at all" (docs/reference/protocol.md). The replies are 7 MB in all, far below `--max-replies`, and the
client reads them at once. A follower answers the same pipeline in 0.1 s.

Trigger: 32 pipelined plans, each of which counts ten lists of each of 1,000 ids. CONTROL=1 sends them to
the follower.

Cause: `continue_plan` (tools/proxy/src/connection/plans.rs) expands every plan's next round without
asking for room, at about 300 bytes an item. Beyond 96 MiB, `take_read_answer` (reads.rs) then discards
the answers, even those of the oldest plan. A follower lets such plans go on one at a time.
"""

import collections
import re
import socket
import time

from doors import CONTROL, PROXY, proxy
from harness import PORT, C, enc, os, serve, verdict
from nodes import saved

PLANS, STEPS = int(os.environ.get("PLANS", 32)), int(os.environ.get("STEPS", 10))
serve(None)
saved(PORT, "LINK.DEFINE", "follows")
C().many(enc("LINK.ADD", 1, "follows", i) for i in range(1000, 2000))
kinds = [f"t{n}" for n in range(STEPS)]
[saved(PORT, "LINK.DEFINE", it) for it in kinds]
proxy(PORT)
plan = enc("PLAN", "QUIET", "RANGE", 1, "follows", 0, 1000, *[w for it in kinds for w in ("COUNT", "@1", it)])
tally = collections.Counter()
for port in (PORT, PORT if CONTROL else PROXY, PORT if CONTROL else PROXY):
    s = socket.create_connection(("127.0.0.1", port), 30)
    began, chunks = time.time(), []
    s.sendall(plan * PLANS + enc("ECHO", "the-end"))
    while not b"".join(chunks[-2:]).endswith(b"the-end\r\n"):
        chunks.append(s.recv(1 << 20))
        assert chunks[-1], "closed"
    took, text = time.time() - began, b"".join(chunks)
    errors = collections.Counter(re.findall(rb"\r\n-([A-Z]+ [^\r]*)", b"\r\n" + text))
    print(port, f"{took:.1f} s, {len(text)} bytes, {dict(errors)}", flush=True)
    tally += errors
verdict(tally, str(dict(tally)))
