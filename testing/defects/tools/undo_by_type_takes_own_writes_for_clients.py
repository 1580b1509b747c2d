"""A bad deploy takes the TTL off some stories, and deletes a link of each. The operator undoes one --type at
a time, as the runbook says, the links first. The stories then keep the bad data and never expire. They are
listed as "Written since", with no writer.

Promise (backups.md): each changed object gets its earlier state unless it has been written after --to. "If
only the window has kept such an object alive, undoing it makes it expire", and its links stay erased.

Cause: `Plan::note` calls `note_use` for an undo's own link too (only `linked_since` asks `is_undo`), so
`would_go && used_since` holds.

The control undoes the objects first."""

import re
import time

from harness import PORT, C, enc, ready, serve, spawn, verdict
from nodes import connect, run, tally
from restore_rig import rfc
from restore_scene import CONTROL, ok

STORIES = range(1000, 1100)
assert serve().ok
c = C()
ok(c("LINK.DEFINE", "seen", "INVERSE", "seen_by"))
assert ready(spawn(["backup", "place", "--continuous", *connect(PORT)], "backup.log")).ok
c.many(
    w
    for i in STORIES
    for w in (enc("OBJ.PUT", i, "story", "good", "TTL", 5000), enc("LINK.ADD", 7, "seen", i))
)
time.sleep(0.5)
start = rfc(time.time())
time.sleep(0.5)
c.many(w for i in STORIES for w in (enc("OBJ.PUT", i, "story", "bad"), enc("LINK.DEL", 7, "seen", i)))
time.sleep(0.5)
end = rfc(time.time())
time.sleep(8)
for kind in ("story", "seen") if CONTROL else ("seen", "story"):
    print(
        re.search(
            "Undid.*", run("undo", "place", "--from", start, "--to", end, "--type", kind, *connect(PORT))
        )[0]
    )
time.sleep(6)
left, links = tally(PORT, STORIES, "FRESH"), ok(c("LINK.COUNT", 7, "seen", "FRESH"))[1]
verdict(
    left != {"absent": 100} or links, f"the stories, whose TTLs have passed, are {left}, with {links} links"
)
