"""`liana check --repair`, with no --guess, gives links back to an id that was purged, or a list that was
cleared, after the recovery. It reports success, and no fault came after the purge.

Promise: N100, "keeps the side with the later write or else names the link and fails", and that a purge
deletes every link of its id.

Trigger: one shard loses some adds, and is recovered. Before the repair, clients purge or clear the ids on
that shard. The control does so after the repair.

Cause: a purge finds the inverse links through its own lists, which lack these. The repair then took the
missing side for the lost add, and never asked the feed whether that list had been purged since."""

import time

from harness import PORT, C, verdict
from nodes import TwoLeaders, connect, liana
from old_disks import CONTROL, copy_disk, ok
from two_recoveries import go_back, sides, write

t = TwoLeaders()
purged, cleared = t.pairs[:50], t.pairs[50:100]
copy_disk(t, t.source)
write("LINK.ADD", purged + cleared, "DATA", "x")
time.sleep(2)
go_back(t, t.source, recover_both=False)
assert [None, "x"] in sides(purged), "set-up: no add was lost"


def erase() -> None:
    c = C()
    for a, _ in purged:
        ok(c("OBJ.PURGE", a))
    for a, _ in cleared:
        ok(c("LINK.CLEAR", a, "likes"))
    time.sleep(3)
    assert all(first is None for first, _ in sides(purged + cleared)), "set-up: a list is not empty"


if not CONTROL:
    erase()
code, output = liana("check", "--repair", *connect(PORT))
assert not code or "undecided: " in output, output
if CONTROL:
    erase()
time.sleep(3)
back = [sum(first is not None for first, _ in sides(links)) for links in (purged, cleared)]
verdict(
    any(back),
    f"{back[0]} of 50 purged ids and {back[1]} of 50 cleared lists have a link again; exit status {code}",
)
