"""`liana check --repair`, with no --guess, brings back a link that was deleted between two recoveries, and
reports success, if the clocks were ahead at the first recovery and have been corrected since.

Promise: N100, "keeps the side with the later write or else names the link and fails". The fault model lets
clocks that nothing can outvote cause only wrong default times, `MAXAGE` and waits.

Trigger: that of repair_revives_link_deleted_between_recoveries.py, with every clock two minutes ahead until
the second restart. The control has right clocks.

Cause: `is_recovered_after` compares the times in the histories' ids. An id is never below the one before
it, so the second recovery's is only microseconds later, and the two count as one."""

import time

from harness import PORT, verdict
from nodes import TwoLeaders, clock_ahead, connect, liana
from old_disks import CONTROL, copy_disk
from two_recoveries import go_back, sides, write

t = TwoLeaders()
links = t.pairs[:100]
copy_disk(t, t.source)
write("LINK.ADD", links, "DATA", "x")
time.sleep(2)
t.kw = {} if CONTROL else {"env": clock_ahead(120)}
go_back(t, t.source, recover_both=True)
copy_disk(t, t.other)
write("LINK.DEL", links)
time.sleep(2)
t.kw = {}
go_back(t, t.other, recover_both=False)
before = sides(links)
assert [None, "x"] in before and not any(first for first, _ in before), "set-up: no delete was lost"
code, output = liana("check", "--repair", *connect(PORT))
assert not code or "undecided: " in output, output
back = sum(first is not None for first, _ in sides(links))
verdict(
    back, f"{back} of 100 deleted links are back on the shard that had kept the delete; exit status {code}"
)
