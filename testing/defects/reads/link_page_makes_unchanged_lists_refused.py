"""P7. After LINK.SCAN on a detour, plain reads of lists that never changed are refused in the cut-off
region, as is the next page. CONTROL: the connection reads those lists instead of scanning them.
"""

import os

from harness import C, Err, verdict
from scan_scene import CONTROL, detour, fall_back, graph, reach, retried, together

b, ids, objects, links = graph(followers=int(os.environ.get("FOLLOWERS", 5)))
mark = ids[1]
detour()
retried(b, "OBJ.PUT", mark, "post", "during")
reach(mark)
cs = {i: C() for i in ids[2:]}
for i, c in cs.items():
    assert "before" in str(retried(c, *(["LINK.GET", i, "tag", 1] if CONTROL else links[i])))
fall_back(objects[mark])
got = together({i: lambda i=i, c=c: c("LINK.GET", i, "tag", 1) for i, c in cs.items()})
bad = [r for r, _ in got.values() if isinstance(r, Err)]
others = sum(isinstance(C()("LINK.GET", i, "tag", 1), Err) for i in cs)
verdict(
    bad,
    f"{len(bad)} of {len(cs)} unchanged lists refused ({others} on new connections)",
)
