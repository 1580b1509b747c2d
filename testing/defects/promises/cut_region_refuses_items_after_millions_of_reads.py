"""A region that is cut off refuses a connection unchanged objects that it has never named.

Promise 7: promises 2 and 8 outrank it only item by item.

Trigger: region c's follower restarts while its leader is paused, so it has no detour. One connection
looks up three million absent objects, and the region is cut off. A new connection is the control."""

import time

from cluster import healthy, must, pipeline, ports, start
from fallback import cut_off, follower_ahead
from harness import C, Err, enc, verdict

IDS = range(1000)
start()
C().many(enc("OBJ.PUT", id, "t", id) for id in IDS)
healthy()
port = ports("c-follower-1")[0]
follower_ahead()
must("kill", "c-follower-1")
must("start", "c-follower-1")
time.sleep(3)
reader = C(port)
reader.many((enc("OBJ.GET", id) for id in range(10**6, 4 * 10**6)), 10_000)
cut_off()


def refused(client):
    return sum(isinstance(reply, Err) for reply in pipeline(client, [("OBJ.GET", id) for id in IDS]))


old, new = refused(reader), refused(C(port))
assert not new, "the control failed"
verdict(old, f"the old connection was refused {old} of {len(IDS)} unchanged objects that it had never named")
