"""An undo's window cancels an object's TTL, and a later add with NX finds a link to that object.

The undo must not put the TTL back, since its purge would delete the link.
"""

import time
from datetime import UTC, datetime

from harness import PORT, TMP, C, dev, liana, ready, spawn, verdict
from nodes import until


def now():
    time.sleep(0.3)
    moment = datetime.now(UTC).isoformat()
    time.sleep(0.3)
    return moment


dev("--regions", "a", "--shards", 2, "--survive", "nothing")
c = C()
assert c("LINK.DEFINE", "likes", "INVERSE", "liked_by") == "OK"
place = [f"{TMP}/place", "--connect", f"127.0.0.1:{PORT}"]
assert ready(spawn(["backup", *place, "--continuous"], "backup.log")).ok
c("OBJ.PUT", 2, "post", "draft", "TTL", 3_600_000)
start = now()
c("OBJ.PUT", 2, "post", "published")
c("LINK.ADD", 1, "likes", 2)
end = now()
assert c("LINK.ADD", 1, "likes", 2, "NX")[0] == 0
until("the undo succeeds", lambda: liana("undo", *place, "--from", start, "--to", end)[0] == 0, every=1)
post = c("OBJ.GET", 2, "FRESH")
verdict(b"draft" in post, f"the undo leaves {post}")
