"""A scan shows a connection objects and links that it has itself replaced or deleted.

Promise 2: a connection's reads see its acknowledged writes, and that outranks promise 7. The protocol
exempts scans only from promise 8.

Trigger: a scan is under way. The region's leader is cut off, so the follower turns to another region,
and the connection writes items that the scan has yet to reach. The whole region is then cut off, and the
scan goes on. CONTROL=1 leaves out that last cut.

Cause: `TypeScans::ask_gate` (core/follower/src/reads/type_scans.rs) demands only the cursor's floor,
which is from before the writes. `Session::scan_type` waits for the connection's unanswered writes, but
passes on nothing of its answered ones, so the gate lets the replica that the follower has fallen back on
answer.
"""

import time

from cluster import must, ports, start
from harness import C, Err, enc, os, verdict
from nodes import until

start("--shards", 3, rtt=60)
c = C(ports("a-follower-1")[0])
assert c("LINK.DEFINE", "saw") == "OK"
places = {id: c("LOCATE", id) for id in range(1, 100)}
shard = next(shard for shard, home, _ in places.values() if home == b"b")
first, changed, deleted = [id for id in places if places[id][0] == shard][:3]
c.many(
    enc(*words)
    for id in (first, changed, deleted)
    for words in (("OBJ.PUT", id, "t", "old"), ("LINK.ADD", id, "saw", 7))
)


def begin(command, type):
    cursor, items = c(command, type, 0, "COUNT", 1)
    while not items:
        cursor, items = c(command, type, cursor, "COUNT", 1)
    assert items[0][0] == first, items
    return cursor


objects, links = begin("OBJ.SCAN", "t"), begin("LINK.SCAN", "saw")
time.sleep(1)
must("cut", "b", "a-leader-1"), must("cut", "c", "a-leader-1")
time.sleep(6)
for words in (("OBJ.PUT", changed, "t", "new"), ("OBJ.DEL", deleted), ("LINK.DEL", deleted, "saw", 7)):
    until(f"{words} is acknowledged", lambda words=words: not isinstance(c(*words), Err))
if not os.environ.get("CONTROL"):
    must("isolate", "a")
time.sleep(6)

print("READ:", c("READ", "OBJ", changed, "OBJ", deleted, "LINK", deleted, "saw", 7))
objects, links = c("OBJ.SCAN", "t", objects, "COUNT", 2), c("LINK.SCAN", "saw", links, "COUNT", 2)
print("OBJ.SCAN:", objects, "\nLINK.SCAN:", links)


def items(reply):
    return [] if isinstance(reply, Err) else reply[1]


old = [item for item in items(objects) if item[2] == b"old"] + [
    item for item in items(links) if item[0] == deleted
]
verdict(
    old,
    f"the scans showed {len(old)} of 3 items as they were before the connection's own acknowledged writes",
)
