"""P8, directly. A page shows that an item is gone, and after a fallback its connection reads it. CONTROL:
a read shows the absence.
"""

from harness import C, verdict
from scan_scene import CONTROL, detour, fall_back, graph, reach, retried

b, ids, objects, links = graph()
mark, gone = ids[1], ids[6]
detour()
retried(b, "OBJ.DEL", gone)
retried(b, "LINK.DEL", gone, "tag", 1)
retried(b, "OBJ.PUT", mark, "post", "during")
reach(mark)
reads, cs = [["OBJ.GET", gone], ["LINK.GET", gone, "tag", 1]], [C(), C()]
for c, page, read in zip(cs, (objects[gone], links[gone]), reads, strict=True):
    if CONTROL:
        assert "before" not in str(retried(c, *read))
    else:
        assert retried(c, *page)[1][0][0] == ids[7]
fall_back(objects[mark])
got = [c(*read) for c, read in zip(cs, reads, strict=True)]
verdict("before" in str(got), f"after the item was seen gone: {got}")
