"""P7. Through the proxy, a connection that has read nothing new of shard 1 is refused its page and its
feed, since ANOTHER connection has. CONTROL: that other read does not go through the proxy.
"""

from harness import PORT, C, verdict
from scan_scene import CONTROL, PROXY, detour, fall_back, graph, reach, retried

b, ids, objects, links = graph()
i, same = ids[2], ids[4]
other = retried(b, "OBJ.SCAN", "post", 0, "PART", 2, 3)[1][0][0]
detour()
retried(b, "OBJ.PUT", i, "post", "during")
retried(b, "OBJ.PUT", other, "post", "during")
reach(other)
reach(i, PORT if CONTROL else PROXY)
c = C(PROXY)
assert "during" in str(retried(c, "OBJ.GET", other))
assert "before" in str(retried(c, *objects[same]))
fall_back(objects[i])
got = [str(c(*x))[:70] for x in (["XREAD", "COUNT", 1, "STREAMS", "changes:1", 0], objects[same])]
verdict("UNAVAILABLE" in str(got), f"feed and page: {got}")
