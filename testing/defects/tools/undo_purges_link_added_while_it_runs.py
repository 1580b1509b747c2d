"""`liana undo` puts back an object's TTL, which has run out, and the expiry at once purges a link that was
acknowledged before the undo wrote the object.

Promise: an undo leaves alone "an object whose earlier TTL would purge a link that has been written since".

Trigger: no fault. A client adds a comment to one story after another while the undo runs. The control adds
them before it."""

import threading
import time

from harness import PORT, C, enc, ready, serve, spawn, verdict
from nodes import connect, data, tally
from restore_scene import CONTROL, has_link, now, ok, undo

STORIES = range(1, 16_001)
assert serve().ok
c = C()
ok(c("LINK.DEFINE", "comment"))
assert ready(spawn(["backup", "place", "--continuous", *connect(PORT)], "backup.log")).ok
c.many(enc("OBJ.PUT", i, "story", "draft", "TTL", 12_000) for i in STORIES)
expiry = time.time() + 12
start = now(0.3)
c.many(enc("OBJ.PUT", i, "story", "kept") for i in STORIES)
end = now(0.3)
time.sleep(max(6, expiry + 1 - time.time()))
assert tally(PORT, STORIES[::100]) == {"kept": 160}

earlier, is_done = {}, False


def comment():
    "Records each link after which a FRESH read still shows the object as the undo has found it."
    c = C()
    for story in STORIES[: 500 if CONTROL else None]:
        if is_done:
            return
        ok(c("LINK.ADD", story, "comment", 1))
        acknowledged = time.time()
        if data(c("OBJ.GET", story, "FRESH")) == "kept":
            earlier[story] = acknowledged


client = threading.Thread(target=comment)
client.start()
CONTROL and client.join()
report, is_done = undo(start, end), True
client.join()
time.sleep(8)
lost = [story for story in earlier if not has_link(c, story, "comment", 1, "FRESH")]
verdict(lost, f"of {len(earlier)} links that came before the undo's write, {len(lost)} are gone")
