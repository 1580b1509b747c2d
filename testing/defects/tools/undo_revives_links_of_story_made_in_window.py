"""Stories with a TTL are created in an undo's window, by ordinary users. After `--to`, clients like them. The
stories then expire, and their purges delete the likes. `liana undo` writes those likes again, to objects that
do not exist, so no expiry ever removes them. They existed neither at `--from` nor when the undo began.

Promise (backups.md): an undo "gives each object and link that changed between those times its earlier state";
and an expired object's links are purged.

Cause: `Window::later_expiries` counts every TTL that the window has put, also of an object with no earlier
state. `BeforeExpiry` then makes the later link its own "earlier" state, and `Plan::has_expired` asks only
about the object's earlier deadline, of which it has none.

In the control the stories are created just before the window."""

import re
import time

from harness import PORT, C, enc, ready, serve, spawn, verdict
from nodes import connect, run, tally
from restore_rig import rfc
from restore_scene import CONTROL, ok

STORIES = range(1000, 1100)
assert serve().ok
c = C()
ok(c("LINK.DEFINE", "likes", "INVERSE", "liked_by"))
assert ready(spawn(["backup", "place", "--continuous", *connect(PORT)], "backup.log")).ok


def post():
    c.many(enc("OBJ.PUT", story, "story", "x", "TTL", 4000) for story in STORIES)


def moment():
    time.sleep(0.4)
    now = rfc(time.time())
    time.sleep(0.4)
    return now


CONTROL and post()
start = moment()
ok(c("OBJ.PUT", 1, "story", "the mistake"))
CONTROL or post()
end = moment()
c.many(enc("LINK.ADD", 7, "likes", story) for story in STORIES)
time.sleep(9)
assert ok(c("LINK.COUNT", 7, "likes", "FRESH"))[1] == 0
out = run("undo", "place", "--from", start, "--to", end, *connect(PORT))
print(re.search("Undid.*", out)[0])
time.sleep(2)
assert tally(PORT, STORIES, "FRESH") == {"absent": 100}
back = ok(c("LINK.COUNT", 7, "likes", "FRESH"))[1]
verdict(back, f"{back} of 100 likes of expired stories are back, and no story is")
