"""After a bulk load of unrelated rows, `liana check --repair` leaves every lost add undecided, and fails.

Promise: N100, "mends each one-sided link". It allows a repair to name a link and fail, so this is a refusal.

Trigger: a shard loses some adds, and is recovered. A bulk load comes before the repair. The control has none.

Cause: the feed cannot be read across a load, so `Purges::catch_up` finds a gap, though none was trimmed."""

import time

from harness import PORT, verdict
from nodes import TwoLeaders, connect, liana, run
from old_disks import CONTROL, copy_disk
from two_recoveries import go_back, sides, write

t = TwoLeaders()
links = t.pairs[:50]
copy_disk(t, t.source)
write("LINK.ADD", links, "DATA", "x")
time.sleep(2)
go_back(t, t.source, recover_both=False)
assert sides(links) == [[None, "x"]] * 50, "set-up: the adds were not lost on one side"
if not CONTROL:
    with open("rows.csv", "w") as rows:
        rows.writelines(f"{10**6 + n},{2 * 10**6 + n}\n" for n in range(200))
    run("import", "--bulk", "--links", "likes", "--no-header", "rows.csv", *connect(PORT))
code, output = liana("check", "--repair", *connect(PORT))
whole, undecided = sides(links).count(["x", "x"]), output.count("undecided: ")
verdict(whole < 50, f"of 50 links, {whole} are restored and {undecided} undecided; exit status {code}")
