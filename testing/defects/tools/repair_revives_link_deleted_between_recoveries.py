"""`liana check --repair`, with no --guess, brings back a link whose acknowledged delete has survived on one
shard, and reports success.

Promise: N100, "keeps the side with the later write or else names the link and fails".

Trigger: both shards are recovered, and the first has lost an add. A client deletes the one-sided link. The
second shard loses that delete, and is recovered again. The control adds the link again before the delete.

Cause: the first shard had no side to delete, so it shows nothing of the delete, and the repair trusted the
comparison of the first recovery's copies."""

from harness import PORT, verdict
from nodes import TwoLeaders, connect, liana
from old_disks import CONTROL, copy_disk
from two_recoveries import go_back, sides, write

t = TwoLeaders()
links = t.pairs[:100]
copy_disk(t, t.source)
write("LINK.ADD", links, "DATA", "x")
go_back(t, t.source, recover_both=True)
copy_disk(t, t.other)
if CONTROL:
    write("LINK.ADD", links, "DATA", "y")
write("LINK.DEL", links)
go_back(t, t.other, recover_both=False)
assert [None, "x"] in sides(links), "set-up: no delete was lost"
code, output = liana("check", "--repair", *connect(PORT))
assert not code or "undecided: " in output, output
back = sum(first is not None for first, _ in sides(links))
verdict(
    back, f"{back} of 100 deleted links are back on the shard that had kept the delete; exit status {code}"
)
