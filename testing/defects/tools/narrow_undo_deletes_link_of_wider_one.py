"""A narrow undo deletes a link that a wider one has brought back on purpose.

Promise: an undo leaves alone whatever has been written since `--to`.

Trigger: within 30 s, an undo of one `--type` leaves the link out, its id is purged, and an undo whose
window has that purge brings the link back. The narrow window is then undone for all types.
CONTROL=1 leaves out the first undo.

Cause: the feed does not tell an undo's runs apart, so the wider one's write is taken for the first one's.
"""

import time

from harness import PORT, C, ready, serve, spawn, verdict
from nodes import connect, run
from restore_scene import CONTROL, now

assert serve().ok
client = C()
client("LINK.DEFINE", "follows", "INVERSE", "fans")
client("LINK.DEFINE", "likes")
links = [(1, "follows", 2), (3, "likes", 4)]
for link in links:
    client("LINK.ADD", *link)
assert ready(spawn(["backup", "place", "--continuous", *connect(PORT)], "backup.log")).ok
start = now(0.3)
for link in links:
    client("LINK.DEL", *link)
narrow = now(0.3)


def undo(end, *more):
    time.sleep(6)
    run("undo", "place", "--from", start, "--to", end, *more, *connect(PORT))
    return client("LINK.COUNT", 1, "follows", "FRESH")[1]


assert CONTROL or undo(narrow, "--type", "likes") == 0, "set-up: the first undo has brought the link back"
time.sleep(0.5)
client("OBJ.PURGE", 1)
assert undo(now(0.5)) == 1, "set-up: the wider undo has not brought the link back"
left = undo(narrow)
verdict(left == 0, f"after the narrow undo, the list has {left} links")
