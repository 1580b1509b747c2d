"""While its region's leader is paused, a client adds links in blocks through the region's follower, whose cache then evicts those lists. Once the region is cut off, a new HTTP
connection, which has no session and has seen nothing, is refused those lists. Promise 7 yields only to promises 2 and 8. A new Redis connection is the control.
"""

from fallback import *

IDS = range(40)
start("--follower-memory", "32KiB")
assert C()("LINK.DEFINE", "saw") == "OK"
healthy()
port, http_port = ports("c-follower-1")
follower_ahead()
assert not isinstance(pipeline(C(port), [("MULTI",), *[("LINK.ADD", id, "saw", 1) for id in IDS], ("EXEC",)])[-1], Err)
C(port).many((enc("OBJ.GET", id) for id in range(10**6, 10**6 + 3000)), 500)
cut_off()
assert not any(isinstance(reply, Err) for reply in pipeline(C(port), [("LINK.COUNT", id, "saw") for id in IDS])), "the control failed"


def status_of(id):
    (connection := http.client.HTTPConnection("127.0.0.1", http_port, timeout=10)).request("GET", f"/v1/lists/{id}/saw/count")
    return connection.getresponse().status


refused = sum(status_of(id) != 200 for id in IDS)
verdict(refused, f"new HTTP connections were refused {refused} of {len(IDS)} lists that another client had written")
