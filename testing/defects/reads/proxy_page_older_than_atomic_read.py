"""Through the proxy, a page is older than its connection's READ ATOMIC. CONTROL: the READ has no ATOMIC."""

from harness import C, verdict
from scan_scene import CONTROL, PROXY, detour, fall_back, graph, reach, retried

b, ids, objects, links = graph()
i = ids[2]
detour()
retried(b, "OBJ.PUT", i, "post", "during")
reach(i)
c = C(PROXY)
assert "during" in str(retried(c, "READ", "OBJ", i, *([] if CONTROL else ["ATOMIC"])))
fall_back(objects[i])
got = c(*objects[i])
verdict("before" in str(got), f"the page after 'during': {got}")
