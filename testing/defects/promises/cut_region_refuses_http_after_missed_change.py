"""While region c's leader is paused, another region adds a link to each of some long lists, and then c's follower adds one too.
The region is then cut off. The follower has kept only its own change, so it cannot bring the older replica's answer up to date.
A new HTTP connection, which has seen nothing, is refused a deep page of those lists, while a new Redis connection is answered.
"""

from fallback import *

LONG = range(200, 220)
start()
assert C()("LINK.DEFINE", "saw") == "OK"
C().many(enc("LINK.ADD", id, "saw", end) for id in LONG for end in range(400))
healthy()
port, http_port = ports("c-follower-1")
follower_ahead()
C().many(enc("LINK.ADD", id, "saw", 1000) for id in LONG)
time.sleep(1)
C(port).many(enc("LINK.ADD", id, "saw", 1001) for id in LONG)
cut_off()


def over_http(id):
    h = http.client.HTTPConnection("127.0.0.1", http_port, timeout=10)
    h.request("GET", f"/v1/lists/{id}/saw?offset=300&limit=10")
    return h.getresponse().status


control = pipeline(C(port), [("LINK.RANGE", id, "saw", 300, 10) for id in LONG])
assert not any(isinstance(reply, Err) for reply in control), "the control failed"
refused = sum(over_http(id) == 503 for id in LONG)
verdict(refused, f"{refused} of 20 deep pages were refused to new HTTP connections")
