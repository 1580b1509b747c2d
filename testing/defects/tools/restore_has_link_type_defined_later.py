"""`liana restore --until` gives the new cluster a link type that was defined after that time, which can never
be dropped or changed.

Promise (backups.md): "Link types that were defined later are left out."

Trigger: the type is defined while a full backup is still copying (hours, in a large cluster), and over a few
seconds after the moment. In the control that full backup is quick.

Cause: the manifest's types are read when the copy ends. `types_defined_after` removes only those whose marks
it finds, and `History::download` stops at the first segment that covers the moment."""

import os
import time

from harness import PORT, C, enc, ready, serve, spawn, verdict
from nodes import connect
from restore_rig import Target, rfc
from restore_scene import CONTROL, ok

assert serve().ok
c = C()
c.many((enc("OBJ.PUT", i, "t", os.urandom(5000).hex()) for i in range(1, 2500)), 100)
backup = spawn(
    ["backup", "place", "--continuous", *(() if CONTROL else ("--rate", "1MiB")), *connect(PORT)],
    "backup.log",
)
time.sleep(4)
moment = rfc(time.time())
time.sleep(10)
ok(c("LINK.DEFINE", "follows", "INVERSE", "follows"))
assert ready(backup).ok, backup.log()
with Target() as target:
    rc, out = target.restore("place", "--until", moment)
    assert rc == 0, out
    types = C(target.port)("LINK.TYPES")
    right = C(target.port)("LINK.DEFINE", "follows", "INVERSE", "followers")
verdict(
    types,
    f"the restored moment has the types {types}, defined 10 s later; the right definition gives {right}",
)
