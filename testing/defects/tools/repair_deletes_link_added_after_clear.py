"""`liana check --repair`, with no --guess, deletes the last side of links that were added after a clear, if
the cleared list's shard has lost those adds unnoticed. It reports success.

Promise: N100, "keeps the side with the later write or else names the link and fails", and the changelog,
that a repair no longer deletes "a link that a shard had lost unnoticed".

Trigger: a shard is recovered. Clients clear lists of it, and then add links to them. Before the repair, the
shard goes back to a disk from between the clears and the adds, with no witness. The control clears nothing.

Cause: `after_purges` overrules every other choice, and does not compare the purge with the add."""

import shutil
import time

from harness import PORT, C, Err, verdict
from nodes import TwoLeaders, connect, liana
from old_disks import CONTROL, copy_disk, ok
from two_recoveries import go_back, sides

t = TwoLeaders()
copy_disk(t, t.source)
go_back(t, t.source, recover_both=False)
c = C()
# The other shard would be a witness of a link that this one orders. NX is refused for just those.
links = [(a, b) for a, b in t.pairs[:300] if not isinstance(c("LINK.ADD", b, "liked_by", a, "NX"), Err)][:50]
for a, b in links:
    ok(c("LINK.DEL", b, "liked_by", a))
for a, _ in [] if CONTROL else links:
    ok(c("LINK.CLEAR", a, "likes"))
ok(c("OBJ.PUT", links[0][0], "note", "x"))
copy_disk(t, t.source)
for a, b in links:
    ok(c("LINK.ADD", b, "liked_by", a, "DATA", "x"))
time.sleep(2)
assert sides(links) == [["x", "x"]] * 50, "set-up: a link is missing"
t.kill()
shutil.rmtree(t.source)
shutil.move(t.source + ".old", t.source)
t.start("a-leader-1", "a-leader-2", "a-follower-1")
time.sleep(6)
assert sides(links) == [[None, "x"]] * 50, "set-up: the adds were not lost on one side"

code, output = liana("check", "--repair", *connect(PORT))
assert not code or "undecided: " in output, output
after = sides(links)
gone, whole = after.count([None, None]), after.count(["x", "x"])
verdict(gone, f"of 50 links, the repair has deleted {gone} and restored {whole}; exit status {code}")
