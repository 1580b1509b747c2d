"""Links that are added with KEEP just after an acknowledged LINK.CLEAR are acknowledged and lost, although
the list ends far below its cap.

Promise: docs/use/deleting.md, "A link that is added, or added again, after the acknowledgment stays".

Trigger: no fault. A board of the 100 best scores is reset by LINK.CLEAR, and ten lower scores are then
added with KEEP 100, each after the last reply. The board ends empty. The control waits for the purge
before it adds them.
"""

import time

from harness import C, enc, os, serve, verdict

assert serve().ok
c = C()
assert c("LINK.DEFINE", "board") == "OK"
left = []
for id in range(1, 6):
    c.many(enc("LINK.ADD", id, "board", player, "TIME", 1000 + player, "KEEP", 100) for player in range(100))
    assert c("LINK.CLEAR", id, "board")[0] == 100
    time.sleep(1 if os.environ.get("CONTROL") else 0)
    assert [
        c("LINK.ADD", id, "board", 500 + score, "TIME", score, "KEEP", 100)[0] for score in range(10)
    ] == [1] * 10
    time.sleep(1)
    left.append(sum(link[0] >= 500 for link in c("LINK.RANGE", id, "board", 0, 200, "FRESH")[2]))
verdict(min(left) < 10, f"of ten links that were added after each clear, with KEEP 100, these stayed: {left}")
