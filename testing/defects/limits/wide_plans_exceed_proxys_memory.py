"""Wide plans from many clients take a proxy to nearly three times the memory that its manual allows for.

Promise: allow the process twice `--memory`, and 128 MiB more (docs/use/proxy.md).

Trigger: 900 clients each send one legal plan of 20,000 items, whose reply is 20 nils. `--memory` is 128
MiB. With MEMORY=512, the default, the peak was 1,293 MiB for 1,152. Closing clients is within the
promise, and is not judged. CONTROL=1 lets each step read one id in place of 1,000.

Cause: `Relay::note_growth` (tools/proxy/src/relay.rs) checks the memory after every 32nd of it has been
received, and assumes a tenfold growth. A first round's answer of 20 KB becomes about 6 MB of parts in
`continue_plan` (connection/plans.rs), and that growth is not reported to it.
"""

import collections

from doors import CONTROL, PROXY, errors_in, proxy
from harness import PORT, C, enc, mem, os, serve, verdict
from nodes import saved

MEMORY, CLIENTS = int(os.environ.get("MEMORY", 128)), int(os.environ.get("CLIENTS", 900))
serve(None)
saved(PORT, "LINK.DEFINE", "f")
C().many(enc("LINK.ADD", 1, "f", i, "TIME", 1) for i in range(1000))
process = proxy(PORT, flags=("--memory", f"{MEMORY}MiB"))
steps = [w for n in range(19) for w in ("QUIET", "RANGE", "@1:0:1" if CONTROL else "@1", "f", n, 1)]
plan = enc("PLAN", "QUIET", "RANGE", 1, "f", 0, 1000, *steps)
peak, allowed, outcomes = 0, 2 * MEMORY + 128, collections.Counter()
assert C(PROXY)("PLAN", "QUIET", "RANGE", 1, "f", 0, 1000, *steps) == [None] * 20
clients = [C(PROXY) for _ in range(CLIENTS)]
assert all(c("PING") == "PONG" for c in clients)
[c.s.sendall(plan) for c in clients]
for c in clients:
    try:
        errors = errors_in(c.read())
        outcomes[errors[0].split()[0] if errors else "answered"] += 1
    except OSError:
        outcomes["closed"] += 1
peak = mem(process.pid)
verdict(peak > allowed, f"the proxy took {peak} MiB, and may take {allowed}; its clients: {dict(outcomes)}")
