"""`liana undo` exits with 0, and leaves a list with more links than the LIMIT that every add had.

Promise: an undo names each list that it may have taken beyond a limit.

Trigger: no fault. A mistake deletes the members of a full group, new members take the places, and the
mistake is undone. The window also has an isolated block, of which one object is written again: that block
must be listed. The control has no later writes."""

from harness import PORT, C, ready, serve, spawn, verdict
from nodes import connect
from restore_scene import CONTROL, now, ok, send_block, undo

GROUP, LIMIT = 987654, 3
assert serve().ok
c = C()
ok(c("LINK.DEFINE", "member", "INVERSE", "member_of"))


def join(user):
    return c("LINK.ADD", GROUP, "member", user, "LIMIT", LIMIT)


assert ready(spawn(["backup", "place", "--continuous", *connect(PORT)], "backup.log")).ok
[ok(join(user)) for user in (1, 2, 3)]
assert join(4).startswith("CONFLICT")
start = now(0.3)
[ok(c("LINK.DEL", GROUP, "member", user)) for user in (1, 2, 3)]
ok(send_block(PORT, ("OBJ.PUT", 11, "account", "paid", "ISOLATED"), ("OBJ.PUT", 12, "account", "received"))())
end = now(0.3)
CONTROL or ok(c("OBJ.PUT", 12, "account", "later"))
[ok(join(user)) for user in (() if CONTROL else (4, 5, 6))]
report = undo(start, end)
print(report)
count, is_named = c("LINK.COUNT", GROUP, "member", "FRESH")[1], f"list {GROUP} member" in report
assert c("OBJ.GET", 11, "FRESH") is None
is_torn_silently = c("OBJ.GET", 12, "FRESH") is not None and "Undone in part" not in report
verdict(
    is_torn_silently or (count > LIMIT) != is_named,
    f"the list of LIMIT {LIMIT} has {count} links, and is {'named' if is_named else 'not named'}",
)
