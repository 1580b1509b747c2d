"""While its region's leader is paused, a client changes some objects through the region's follower, whose cache then evicts them. Once the region is cut off, a new HTTP
connection, which has no session and has seen nothing, is refused those objects. Promise 7 yields only to promises 2 and 8. A new Redis connection is the control.
"""

from fallback import *

IDS = range(40)
start("--follower-memory", "32KiB")
C().many(enc("OBJ.PUT", id, "t", "old") for id in IDS)
healthy()
port, http_port = ports("c-follower-1")
follower_ahead()
C(port).many(enc("OBJ.UPDATE", id, "new" * 1000) for id in IDS)
C(port).many((enc("OBJ.GET", id) for id in range(10**6, 10**6 + 3000)), 500)
cut_off()
assert not any(isinstance(reply, Err) for reply in pipeline(C(port), [("OBJ.GET", id) for id in IDS])), "the control failed"


def status_of(id):
    (connection := http.client.HTTPConnection("127.0.0.1", http_port, timeout=10)).request("GET", f"/v1/objects/{id}")
    return connection.getresponse().status


refused = sum(status_of(id) != 200 for id in IDS)
verdict(refused, f"new HTTP connections were refused {refused} of {len(IDS)} objects that another client had written")
