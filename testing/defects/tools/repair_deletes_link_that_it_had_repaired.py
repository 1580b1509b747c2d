"""`liana check --repair`, with no --guess, deletes the last side of a link, although that side has the link's
latest write.

Promise: N100, "keeps the side with the later write or else names the link and fails".

Trigger: a link is added with x, deleted, and added with y. Both shards are recovered, the first with x. A
repair gives it y, and fails over other links, since the leaders keep no feed. The second shard then goes back
to a disk from after the delete. In the control, a client writes y in place of the first repair.

Cause: a repair's add keeps the version of a side that exists, so the next repair took y for the row of the
outdated copy."""

import os
import time

from harness import PORT, verdict
from nodes import TwoLeaders, connect, liana
from old_disks import CONTROL, copy_disk
from two_recoveries import go_back, sides, write

os.environ["LIANA_FEED_AGE"] = "0"
t = TwoLeaders()
links, others = t.pairs[:100], t.pairs[100:120]
write("LINK.ADD", links, "DATA", "x")
time.sleep(2)
copy_disk(t, t.source)
write("LINK.DEL", links)
time.sleep(2)
copy_disk(t, t.other)
write("LINK.ADD", links + others, "DATA", "y")
time.sleep(2)
go_back(t, t.source, recover_both=True)
write("LINK.ADD", [(a, a) for a, _ in others], "DATA", "busy")
if CONTROL:
    write("LINK.ADD", links, "DATA", "y")
code, output = liana("check", "--repair", *connect(PORT))
assert code and "undecided: " in output, output
# Until the outbox is trimmed, it would deliver the lost writes again.
time.sleep(2)
go_back(t, t.other, recover_both=False)
assert ["y", None] in sides(links), "set-up: no repaired side is the last of its link"
code, output = liana("check", "--repair", *connect(PORT))
assert not code or "undecided: " in output, output
gone = sides(links).count([None, None])
verdict(gone, f"{gone} of 100 links whose latest add had survived were deleted")
