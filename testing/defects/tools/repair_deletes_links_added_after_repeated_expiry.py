"""`liana check --repair`, with no --guess, deletes links that were added after their id's object had expired,
although one shard has kept them. It reports success.

Promise: N100, "keeps the side with the later write or else names the link and fails", and G22, that a purge
deletes no link that is added after it.

Trigger: an object expires. Its id is then used again, and gets links. Its shard goes back to a disk from
before the expiry, and is recovered. The control's disk is from after the expiry.

Cause: the recovered shard expires the old object a second time. `after_purges` takes that for a purge which
is later than every lost add, but the deadline was before them."""

import time

from harness import PORT, C, verdict
from nodes import TwoLeaders, connect, liana, until
from old_disks import CONTROL, copy_disk, ok
from two_recoveries import go_back, sides, write

t = TwoLeaders()
links, c = t.pairs[:50], C()
for a, _ in links:
    ok(c("OBJ.PUT", a, "story", "old", "TTL", 6000))
if not CONTROL:
    copy_disk(t, t.source)
until("the objects expire", lambda: all("old" not in str(c("OBJ.GET", a, "FRESH")) for a, _ in links))
time.sleep(3)
if CONTROL:
    copy_disk(t, t.source)
for a, _ in links:
    ok(c("OBJ.PUT", a, "story", "new"))
write("LINK.ADD", links, "DATA", "x")
time.sleep(2)
assert sides(links) == [["x", "x"]] * 50, "set-up: a link is missing"
go_back(t, t.source, recover_both=False)
time.sleep(8)
assert sides(links) == [[None, "x"]] * 50, "set-up: the adds were not lost on one side"

code, output = liana("check", "--repair", *connect(PORT))
assert not code or "undecided: " in output, output
after = sides(links)
gone, whole = after.count([None, None]), after.count(["x", "x"])
verdict(gone, f"of 50 links, the repair has deleted {gone} and restored {whole}; exit status {code}")
