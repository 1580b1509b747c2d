"""With no fault, `liana undo` of 2,000 objects of 300 KB stops half way, since it floods its own follower.

Promise (BK-17): an undo gives each object that changed in the window its earlier state. Each further run
gets about 450 MB further.

Trigger: three regions, 200 ms apart. The control has objects of 3 KB."""

import json
import os
import time

from harness import PORT, TMP, C, dev, enc, liana, ready, spawn, verdict
from restore_scene import now

OBJECTS, SIZE, connect = (
    2000,
    3000 if os.environ.get("CONTROL") else 300_000,
    ("--connect", f"127.0.0.1:{PORT}"),
)
json.dump([[0 if a == b else 200 for a in "abc"] for b in "abc"], open(f"{TMP}/rtt.json", "w"))
dev("--regions", "a,b,c", "--rtt", f"{TMP}/rtt.json", "--shards", 6)
c = C()
c.many((enc("OBJ.PUT", i, "doc", (b"%07d " % i) * (SIZE // 8)) for i in range(OBJECTS)), batch=50)
backup = ready(spawn(["backup", f"{TMP}/place", "--continuous", *connect], "backup.log"), 120)
assert backup.ok, backup.log()


start = now(0.5)
c.many(enc("OBJ.DEL", i) for i in range(OBJECTS))
end = now(0.5)
time.sleep(10)
rc, out = liana("undo", f"{TMP}/place", "--from", start, "--to", end, *connect, timeout=180)
assert rc == 0 or "the undo has stopped" in out, out
verdict(rc, f"exit {rc}: " + next(line for line in out.splitlines() if line.startswith(("error", "Undid"))))
