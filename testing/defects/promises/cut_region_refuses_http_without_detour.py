"""A region that is cut off refuses a new HTTP connection a list that another client has written.

Promise 7: only promises 2 and 8 outrank it, and that connection has no token and has seen nothing.

Trigger: region c's follower restarts while its leader is paused, so it has no detour. Another region and
then that follower add to some long lists, and the region is cut off. A new Redis connection is the
control."""

import http.client
import time

from cluster import healthy, must, pipeline, ports, start
from fallback import cut_off, follower_ahead
from harness import C, Err, enc, verdict

LONG = range(200, 220)
start()
assert C()("LINK.DEFINE", "saw") == "OK"
C().many(enc("LINK.ADD", id, "saw", end) for id in LONG for end in range(400))
healthy()
port, http_port = ports("c-follower-1")
follower_ahead()
C().many(enc("LINK.ADD", id, "saw", 1000) for id in LONG)
must("kill", "c-follower-1")
must("start", "c-follower-1")
time.sleep(3)
C(port).many(enc("LINK.ADD", id, "saw", 1001) for id in LONG)
cut_off()


def over_http(id):
    connection = http.client.HTTPConnection("127.0.0.1", http_port, timeout=10)
    connection.request("GET", f"/v1/lists/{id}/saw?offset=300&limit=10")
    return connection.getresponse().status


control = pipeline(C(port), [("LINK.RANGE", id, "saw", 300, 10) for id in LONG])
assert not any(isinstance(reply, Err) for reply in control), "the control failed"
refused = sum(over_http(id) == 503 for id in LONG)
verdict(refused, f"{refused} of 20 deep pages were refused to new HTTP connections")
