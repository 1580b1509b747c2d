"""While its region's leader is paused, a connection deletes links that do not exist, and adds a link to each of some long lists. The region is then cut off.
That connection is refused the inverse lists of its deletes, which have never changed. A new HTTP connection, which has no session and has seen nothing,
is refused a deep page of the long lists, while a new Redis connection is answered. Neither answer would break promise 2 or 8.
"""

from fallback import *

IDS, ENDS, LONG = range(20), range(100, 120), range(200, 220)
start()
assert C()("LINK.DEFINE", "likes", "INVERSE", "liked_by") == C()("LINK.DEFINE", "saw") == "OK"
C().many(enc("LINK.ADD", 999, "likes", end) for end in ENDS)
C().many(enc("LINK.ADD", id, "saw", end) for id in LONG for end in range(400))
healthy()
port, http_port = ports("c-follower-1")
c = C(port)
follower_ahead()
for id, end in zip(IDS, ENDS):
    assert saved(c, "LINK.DEL", id, "likes", end)[0] == 0
C(port).many(enc("LINK.ADD", id, "saw", 1000) for id in LONG)
cut_off()


def over_http(id):
    h = http.client.HTTPConnection("127.0.0.1", http_port, timeout=10)
    h.request("GET", f"/v1/lists/{id}/saw?offset=300&limit=10")
    return h.getresponse().status


refused = lambda connection, commands: sum(isinstance(reply, Err) for reply in pipeline(connection, commands))
counts = [("LINK.COUNT", end, "liked_by") for end in ENDS]
assert not refused(C(port), counts + [("LINK.RANGE", id, "saw", 300, 10) for id in LONG]), "the control failed"
inverses, pages = refused(c, counts), sum(over_http(id) == 503 for id in LONG)
verdict(inverses or pages, f"{inverses} of 20 unchanged inverse lists were refused to the connection, and {pages} of 20 deep pages to new HTTP connections")
