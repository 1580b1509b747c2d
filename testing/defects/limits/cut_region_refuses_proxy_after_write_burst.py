"""In a region that is cut off, a new client of `liana proxy` is refused an object that nobody has written
since before the fault. No follower has restarted.

Promise 7: such a region keeps answering, and promises 2 and 8 outrank that only item by item. The known
issue needs a restarted follower, or tens of thousands of changed items.

Trigger: the region's leader is cut off, and one shard takes 4 MB of writes at once. Another client of the
proxy reads a list of that id, which has changed. The whole region is then cut off. CONTROL=1 leaves out
the 4 MB.

Cause: the remote source's replay buffer no longer reaches back, so `on_opened`
(core/follower/src/partition/state/stream.rs) ends the detour, and none begins again. After the fallback
the follower knows of no item that it is unchanged, and refuses every read to which the proxy adds its
slot's `UPTO`.
"""

import time

from harness import C, Err, enc, os, verdict
from nodes import put, tally, until
from regions import PROXY, must, proxy, start

ports = start("--shards", 3, "--followers", 2)
proxy(ports["a-follower-1"])
other, far = C(PROXY), C(ports["b-follower-1"])
assert far("LINK.DEFINE", "saw") == "OK"
shard = next(place[0] for id in range(1, 100) if (place := far("LOCATE", id))[1] == b"b")
big, *ids = [id for id in range(1, 200) if far("LOCATE", id)[0] == shard][:11]
put(PROXY, ids, "unchanged")
time.sleep(2)
[other("READ", "OBJ", first, "OBJ", ids[0], "ATOMIC") for first in range(200, 220)]
must("cut", "b", "a-leader-1"), must("cut", "c", "a-leader-1")
far.many(enc("OBJ.PUT", big, "t", "x" if os.environ.get("CONTROL") else "x" * 100_000) for _ in range(40))
time.sleep(6)
far.many(enc("LINK.ADD", id, "saw", 7) for id in ids)
time.sleep(1)
# An atomic read goes to the follower of its first id, so both followers come to show the lists.
for first in range(200, 220):
    until(
        "the lists are read",
        lambda first=first: (
            not isinstance(
                other("READ", "OBJ", first, *[word for id in ids for word in ("COUNT", id, "saw")], "ATOMIC"),
                Err,
            )
        ),
    )
must("isolate", "a")
time.sleep(6)

direct, proxied = tally(ports["a-follower-1"], ids), tally(PROXY, ids)
assert direct == {"unchanged": len(ids)}, direct
verdict("refused" in proxied, f"a new connection to a follower got {direct}, and one to the proxy {proxied}")
