"""A bad deploy gives lasting objects a short TTL. `liana undo` of that deploy exits with 0, and leaves them
and their links gone.

Promises (BK-17, BK-18): each object that changed in the window gets its earlier state, unless it has been
written since. No client writes after the window here. The objects are listed as "written since", and their
links are not listed at all.

Trigger: the TTLs that the window set run out between `--to` and the undo. In the control they run out
inside the window."""

import re
import time

from harness import PORT, TMP, C, enc, ready, serve, spawn, verdict
from nodes import connect, put, run, tally
from restore_rig import rfc
from restore_scene import CONTROL

USERS = range(1000, 1200)
server, place = serve(), f"{TMP}/place"
c = C()
c("LINK.DEFINE", "friend", "INVERSE", "friend")
put(PORT, USERS, "good")
c.many(enc("LINK.ADD", user, "friend", 5000 + k) for user in USERS for k in range(5))
backup = ready(spawn(["backup", place, "--continuous", *connect(PORT)], "backup.log"))
assert backup.ok, backup.log()
time.sleep(0.5)
start = rfc(time.time())
time.sleep(0.5)
c.many(enc("OBJ.PUT", user, "t", "bad", "TTL", 500 if CONTROL else 6000) for user in USERS)
time.sleep(3)
end = rfc(time.time())
time.sleep(10)
out = run("undo", place, "--from", start, "--to", end, *connect(PORT))
print(re.search("Undid.*", out)[0])
objects, links = (
    tally(PORT, USERS, "FRESH"),
    sum(c("LINK.COUNT", user, "friend", "FRESH")[1] for user in USERS),
)
verdict(objects != {"good": 200} or links != 1000, f"the objects are {objects}, with {links} of 1000 links")
