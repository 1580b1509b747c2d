"""On one connection, an absent object's version falls to before the object was created.

Promise 8: a read without options never sees a lower version of an item than an earlier one. After
`CLIENT ABSENCES` an absence has a version, and the protocol says that "any state with a lower version is
older".

Trigger: the region's leader is cut off, so the follower turns to another region. An object is created
and deleted there, and a connection finds it absent, in a miss. The whole region is then cut off, and the
connection reads the object again. CONTROL=1 leaves out that last cut.

Cause: the miss is answered by a hedge on the detour, so `Visible::seen` (core/follower/src/gate/mod.rs)
records the absence as inexact. `goes_back` lets any absence follow such a one, even for a reader that is
told its version.
"""

import time

from cluster import must, ports, saved, start
from harness import C, Err, enc, os, verdict
from nodes import data, until

start("--shards", 3, rtt=60)
c, far = C(ports("a-follower-1")[0]), C(ports("b-follower-1")[0])
assert c("CLIENT", "ABSENCES") == "OK"
shard = next(place[0] for id in range(1, 100) if (place := c("LOCATE", id))[1] == b"b")
clock, *ids = [id for id in range(1, 200) if c("LOCATE", id)[0] == shard][:21]
saved(c, "OBJ.PUT", clock, "t", "x")
time.sleep(1)
must("cut", "b", "a-leader-1"), must("cut", "c", "a-leader-1")
time.sleep(6)
far.many(enc(*words) for id in ids for words in (("OBJ.PUT", id, "t", "x"), ("OBJ.DEL", id)))
far.many([enc("OBJ.PUT", clock, "t", "later")])
until("the follower has the deletes", lambda: data(c("OBJ.GET", clock)) == "later")
before = [c("OBJ.GET", id) for id in ids]
assert all(reply[1:] == [None, None] for reply in before), before
if not os.environ.get("CONTROL"):
    must("isolate", "a")
time.sleep(6)

after = [c("OBJ.GET", id) for id in ids]
print("before:", before[0], "after:", after[0])
lower = sum(not isinstance(new, Err) and new[0] < old[0] for old, new in zip(before, after, strict=True))
verdict(lower, f"{lower} of {len(ids)} absent objects were read at a lower version than before")
