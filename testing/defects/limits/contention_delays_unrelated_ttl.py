"""With no fault, contending blocks make every TTL on a shard late, by a share of its length.

Promise: an object with a TTL is purged, with no fault, at most 5 seconds late
(docs/reference/promises.md). Trigger: short-lived stories get likes, in the block of
docs/reference/protocol.md: OBJ.CHECK, LINK.ADD and LINK.INCR. All count on one hot counter, so a block
holds its story for about 3 s. The object that is measured is on the stories' shard, and no block names
it. Cause: Applier::time_to_age stops the whole shard's age whenever a held object is 2.5 s past its
deadline. That is meant to take an outage, but a block may wait 2.5 s for another lock and is cancelled
only after 3 s. The lost time is never made up, so the stops add up.

CONTROL=1 gives the stories a long TTL, and leaves the contention as it is.
"""

import collections
import random
import threading
import time

from harness import PORT, C, Err, dev, enc, os, verdict
from nodes import saved

TTL, RATE = 60, 30
dev("--shards", 5)
c = C()
assert c("LINK.DEFINE", "likes", "INVERSE", "liked_by") == c("LINK.DEFINE", "scores") == "OK"
ids = collections.defaultdict(list)
c.s.sendall(b"".join(enc("LOCATE", id) for id in range(1, 40_000)))
for id in range(1, 40_000):
    ids[c.read()[0]].append(id)
counter, witness, replies = ids[3].pop(), ids[0].pop(), collections.Counter()


def like(story, user):
    c = C()
    c("OBJ.PUT", story, "story", "x", "TTL", 10**7 if os.environ.get("CONTROL") else 1000)
    time.sleep(1.2 * random.random())
    writes = [
        ("OBJ.CHECK", story, "EXISTS"),
        ("LINK.ADD", user, "likes", story),
        ("LINK.INCR", counter, "scores", 1, 1),
    ]
    c.s.sendall(enc("MULTI") + b"".join(enc(*write) for write in writes) + enc("EXEC"))
    reply = [c.read() for _ in range(5)][-1]
    replies[reply.split()[0] if isinstance(reply, Err) else "OK"] += 1


saved(PORT, "OBJ.PUT", witness, "session", "x", "TTL", TTL * 1000)
began, threads = time.time(), []
while time.time() < began + 2 * TTL and c("OBJ.GET", witness) is not None:
    threads.append(threading.Thread(target=like, args=(ids[0].pop(), ids[random.randrange(5)].pop())))
    threads[-1].start()
    time.sleep(1 / RATE)
late = time.time() - began - TTL
[thread.join() for thread in threads]
verdict(
    late > 5,
    f"an object that no block named outlived its TTL of {TTL} s by {late:.1f} s; the likes got "
    f"{dict(replies)}",
)
