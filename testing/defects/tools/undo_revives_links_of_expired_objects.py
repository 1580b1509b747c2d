"""With no fault, `liana undo` brings back links of objects that it leaves expired. Nothing ever deletes those
links.

Promises (BK-17, BK-19, and the contract's TTL): an object that would have expired by now stays erased with
its links, and an object's links follow it when it expires.

Trigger: a mistake purges 4,000 stories with 25 likes each, and some of their TTLs run out while the undo
runs. In the control they all run out just after it."""

import random
import re
import time

from harness import PORT, TMP, C, enc, ready, serve, spawn, verdict
from nodes import connect, run
from restore_scene import CONTROL, now

STORIES, LIKES = range(100000, 104000), 25
server, place = serve(None, "--threads", 2), f"{TMP}/place"
c = C()
c("LINK.DEFINE", "likes", "INVERSE", "liked_by")
c.many(enc("LINK.ADD", user, "likes", story) for story in STORIES for user in range(LIKES))
backup = ready(spawn(["backup", place, "--continuous", *connect(PORT)], "backup.log"))
assert backup.ok, backup.log()
began = time.time()
first, last = (55, 60) if CONTROL else (15, 60)
c.many(
    enc("OBJ.PUT", story, "story", "x", "TTL", random.randrange(first * 1000, last * 1000))
    for story in STORIES
)
ended = time.time()


start = now(0.5)
c.many(enc("OBJ.PURGE", story) for story in STORIES)
end = now(0.5)
time.sleep(max(7, began + 15 - time.time()))
out = run("undo", place, "--from", start, "--to", end, *connect(PORT))
print(re.search("Undid.*", out)[0])
assert time.time() < began + 55, "set-up: the undo was too slow"
time.sleep(ended + last + 15 - time.time())
state = {story: c("READ", "OBJ", story, "COUNT", story, "liked_by", "FRESH") for story in STORIES}
assert not any(found for found, _ in state.values()), "set-up: a story has not expired"
left = {story: count[1] for story, (_, count) in state.items() if count[1]}
verdict(left, f"15 s after the last expiry, {len(left)} expired stories have {sum(left.values())} links")
