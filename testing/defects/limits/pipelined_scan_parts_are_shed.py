"""An idle server refuses most of a pipeline that asks for one page of each part of a scan.

Promise: `OVERLOADED` means that the load is more than the cluster can carry, and a connection that asks
for much waits behind its own commands (docs/reference/protocol.md). The same page suggests as many parts
as shards.

Trigger: 240 shards, 1,000 small objects, and one connection that pipelines `OBJ.SCAN t 0 PART i 240` for
each i. CONTROL=1 sends them in turn.

Cause: beyond a fixed 64 pages in progress, core/follower/src/reads/scans.rs and `TypeScans::request`
(core/leader/src/type_scans.rs) refuse at once, where other reads wait in their connection's queue.
"""

import collections
import time

from harness import PORT, C, Err, enc, os, ready, spawn, verdict
from nodes import put

PARTS = 240
assert ready(
    spawn(
        ["serve", "--data", "data", "--port", PORT, "--memory", "512MiB", "--shards", PARTS, "--threads", 1],
        "serve.log",
    )
).ok
put(PORT, range(1000), "x")
c, counts = C(), collections.Counter()
for _ in range(5):
    time.sleep(1)
    pages = [("OBJ.SCAN", "t", 0, "PART", i, PARTS) for i in range(PARTS)]
    if os.environ.get("CONTROL"):
        replies = [c(*page) for page in pages]
    else:
        c.s.sendall(b"".join(enc(*page) for page in pages))
        replies = [c.read() for _ in pages]
    counts.update(reply if isinstance(reply, Err) else "ok" for reply in replies)
verdict(set(counts) != {"ok"}, str(dict(counts)))
