"""A bad deploy gives lasting users a TTL. After `--to`, and before that TTL runs out, clients add links to
them. `liana undo` brings the users and their older links back, exits with 0, and leaves the later links gone.
It lists none of them, and counts them as "already had their earlier state". An older link that an add with NX
has found meanwhile stays deleted too, as "left alone".

Promise (backups.md): "an expiry counts as made with the object's last write, so a TTL that a mistake has set
is undone even after it has run out", and an undo spares every later write. The backup has all of those links.

Cause: `Plan::verdict` takes the expiry's unlink for the window's, and can only give an item its state at
`--from`.

In the control the undo comes before the TTL has run out."""

import re
import time

from harness import PORT, C, enc, ready, serve, spawn, verdict
from nodes import connect, put, run, tally
from restore_rig import rfc
from restore_scene import CONTROL, ok

USERS = range(1000, 1100)
assert serve().ok
c = C()
ok(c("LINK.DEFINE", "friend", "INVERSE", "friend"))
put(PORT, USERS, "good")
c.many(enc("LINK.ADD", user, "friend", other) for user in USERS for other in (1, 2))
assert ready(spawn(["backup", "place", "--continuous", *connect(PORT)], "backup.log")).ok
time.sleep(0.5)
start = rfc(time.time())
time.sleep(0.5)
c.many(enc("OBJ.PUT", user, "t", "bad", "TTL", 60000 if CONTROL else 5000) for user in USERS)
time.sleep(0.5)
end = rfc(time.time())
time.sleep(0.5)
for user in USERS:
    assert ok(c("LINK.ADD", user, "friend", 2, "NX"))[0] == 0 and ok(c("LINK.ADD", user, "friend", 3))[0] == 1
time.sleep(10)
out = run("undo", "place", "--from", start, "--to", end, *connect(PORT))
print(re.search("Undid.*", out)[0])
assert tally(PORT, USERS, "FRESH") == {"good": 100}
old, found, new = (ok(c("LINK.COUNT", other, "friend", "FRESH"))[1] for other in (1, 2, 3))
listed = len(re.findall(r"link (3 friend \d+|\d+ friend 3)$", out, re.M))
verdict(
    min(old, found, new) < 100,
    f"of 100, {old} older links are there, {found} that NX found, and {new} later ones ({listed} listed)",
)
