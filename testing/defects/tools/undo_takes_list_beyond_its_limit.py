"""`liana undo` leaves a list with more links than the LIMIT that every add had.

Promise: "A list whose links are all added to it with `LIMIT n` never has more."

Trigger: no fault. A mistake deletes the members of a full group, new members take the places, and the
mistake is undone. With CONTROL=1 nobody joins meanwhile."""

from harness import PORT, C, ready, serve, spawn, verdict
from nodes import connect
from restore_scene import CONTROL, now, ok, undo

GROUP, LIMIT = 987654, 3
assert serve().ok
c = C()
ok(c("LINK.DEFINE", "member", "INVERSE", "member_of"))
assert ready(spawn(["backup", "place", "--continuous", *connect(PORT)], "backup.log")).ok
for user in 1, 2, 3:
    ok(c("LINK.ADD", GROUP, "member", user, "LIMIT", LIMIT))
start = now(0.3)
for user in 1, 2, 3:
    ok(c("LINK.DEL", GROUP, "member", user))
end = now(0.3)
for user in () if CONTROL else (4, 5, 6):
    ok(c("LINK.ADD", GROUP, "member", user, "LIMIT", LIMIT))
undo(start, end)
count = c("LINK.COUNT", GROUP, "member", "FRESH")[1]
assert count >= LIMIT, "set-up: nothing was undone"
verdict(count > LIMIT, f"the list of LIMIT {LIMIT} has {count} links")
