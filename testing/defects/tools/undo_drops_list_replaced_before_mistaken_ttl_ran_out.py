"""A bad deploy gives lasting users a TTL. After `--to`, and before it runs out, a client writes a list of
each with `LINK.REPLACE`, or with `LINK.CLEAR` and then `LINK.ADD`. `liana undo` brings the users back, exits
with 0, and leaves those acknowledged links gone. It lists them as "Stays erased", although only the mistaken
expiry has erased them.

Promise (backups.md): "The links that it has purged come back as any later writes had left them."

Cause: `Plan::verdict` takes any purge or emptying of the list after the window (`purged_at`) as erasing the
link, also one that came before the link's own write, which is now its "earlier" state (`expired_in`).

In the control the client uses `LINK.ADD` alone."""

import re
import time

from harness import PORT, C, enc, ready, serve, spawn, verdict
from nodes import connect, put, run, tally
from restore_rig import rfc
from restore_scene import CONTROL, ok

USERS = range(1000, 1100)
assert serve().ok
c = C()
[ok(c("LINK.DEFINE", kind)) for kind in ("suggested", "cart")]
put(PORT, USERS, "good")
assert ready(spawn(["backup", "place", "--continuous", *connect(PORT)], "backup.log")).ok
time.sleep(0.5)
start = rfc(time.time())
time.sleep(0.5)
c.many(enc("OBJ.PUT", user, "t", "bad", "TTL", 5000) for user in USERS)
time.sleep(0.5)
end = rfc(time.time())
time.sleep(0.5)
for user in USERS:
    if CONTROL:
        ok(c("LINK.ADD", user, "suggested", 3))
    else:
        ok(c("LINK.REPLACE", user, "suggested", 1, 3, 5, "d"))
        ok(c("LINK.ADD", user, "cart", 2))
        ok(c("LINK.CLEAR", user, "cart"))
    ok(c("LINK.ADD", user, "cart", 3))
assert tally(PORT, USERS, "FRESH") == {"bad": 100}
time.sleep(10)
out = run("undo", "place", "--from", start, "--to", end, *connect(PORT))
print(re.search("Undid.*", out)[0])
assert tally(PORT, USERS, "FRESH") == {"good": 100}
replaced, added = (
    sum(ok(c("LINK.COUNT", u, kind, "FRESH"))[1] for u in USERS) for kind in ("suggested", "cart")
)
verdict(
    min(replaced, added) < 100,
    f"of 100, {replaced} replaced lists are back, and {added} links added after a clear",
)
