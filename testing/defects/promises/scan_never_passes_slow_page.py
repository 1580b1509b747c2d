"""A scan never gets past a page that takes over 4.6 s to read, on disks that still serve every other
command.

Promise: "after an error, send the same cursor again" (docs/reference/protocol.md), and `UNAVAILABLE`
means that nodes cannot be reached. This is journal/bugs/slow-page-fails-scan.md, for `OBJ.SCAN`.

Trigger: every disk read takes 200 ms, and a cold shard is scanned for a rare type. A lower `COUNT` does
not help. With MS=50 a page took 1.4 s, and the scan went on. CONTROL=1 uses 1 ms.

Cause: a page ends after 16,384 rows or 4 MiB, and not after a time (`PageBuilder::is_full` in
core/state/src/read/type_scan.rs). A late page is thrown away, and the retry reads it again.
"""

from cluster import healthy, must, ports, saved, start
from harness import C, Err, enc, os, timed, verdict

MS, SIZE = (
    1 if os.environ.get("CONTROL") else int(os.environ.get("MS", 200)),
    int(os.environ.get("SIZE", 1000)),
)
start("--disk-faults", "--shards", 3, "--follower-memory", "64MiB", "--leader-memory", "1MiB", rtt=2)
port = ports("a-follower-1")[0]
C(port).many(enc("OBJ.PUT", id, "common", os.urandom(SIZE)) for id in range(60_000_000 // max(SIZE, 300)))
saved(C(port), "OBJ.PUT", 2**63 - 1, "rare", "x")
for action in "kill", "start":
    [must(action, f"{region}-leader-1") for region in "abc"]
healthy(90)
[must("slow-disk", region, "--ms", MS) for region in "abc"]
c, cursor, failures, pages = C(port), 0, 0, 0
reply, ms = timed(c, "OBJ.GET", 12345)
assert not isinstance(reply, Err), reply
print(f"a miss takes {ms:.0f} ms")
while cursor is not None and failures < 10 and pages < 5:
    reply, ms = timed(c, "OBJ.SCAN", "rare", cursor, "COUNT", 1)
    print(f"{ms:.0f} ms: {reply}", flush=True)
    cursor, failures, pages = (
        (cursor, failures + 1, pages) if isinstance(reply, Err) else (reply[0], 0, pages + 1)
    )
must("heal")
verdict(failures == 10, f"after {pages} pages, the same cursor failed {failures} times in a row")
