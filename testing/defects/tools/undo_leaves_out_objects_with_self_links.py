"""`liana undo` exits with 0 and leaves thousands of purged objects gone, as "written since", although no
client has written since.

Promise (BK-17, BK-18): an undo gives each object that changed in the window its earlier state. It leaves
alone only what "has been written after `--to`", and "Expires with a link written meanwhile" means that a
client added a link.

Trigger: objects with a TTL, each with a link to itself whose type has an inverse, such as guest users who
follow themselves. A mistake purges them. The undo has more than one group of 16,384 items, so some links
come back before their objects. An interrupted undo, or `--type` for the links and then for the objects,
does the same at any size. Running it again does not help. In the control, the links go to other ids."""

import os
import time

from harness import PORT, TMP, C, enc, liana, ready, serve, spawn, verdict
from restore_scene import now

OBJECTS, connect = 12_000, ("--connect", f"127.0.0.1:{PORT}")
assert serve().ok
c = C()
assert c("LINK.DEFINE", "follows", "INVERSE", "fans") == "OK"
apart = 10**6 if os.environ.get("CONTROL") else 0
c.many(
    x
    for i in range(OBJECTS)
    for x in (enc("OBJ.PUT", i, "guest", "x", "TTL", 86_400_000), enc("LINK.ADD", i, "follows", i + apart))
)
backup = ready(spawn(["backup", f"{TMP}/place", "--continuous", *connect], "backup.log"))
assert backup.ok, backup.log()


start = now(0.5)
c.many(enc("OBJ.PURGE", i) for i in range(OBJECTS))
end = now(0.5)
time.sleep(10)
for _ in range(2):
    rc, out = liana("undo", f"{TMP}/place", "--from", start, "--to", end, *connect)
    assert rc == 0, out


def read(first):
    return c("READ", *(word for i in range(first, first + 1000) for word in ("OBJ", i)), "FRESH")


gone = sum(read(first).count(None) for first in range(0, OBJECTS, 1000))
verdict(gone, f"after two undos that exited with 0, {gone} of {OBJECTS} objects are still gone")
