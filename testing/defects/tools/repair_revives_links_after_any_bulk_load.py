"""In a cluster that has ever had a bulk load or a restore, `liana check --repair` brings back deleted links
of shard 0.

Promise (CHANGELOG, runbook): in format 14 the repair repeats a lost delete even if both of the link's shards
were recovered, from intact copies. The known issue excepts a damaged copy, one that has MISSED a load, and a
list that was written since. None applies: the load (one unrelated object) ends before either disk is copied.

Cause: `finish_and_forget` (tools/data/src/bulk/coordinator.rs) leaves shard 0 at (number + 1, Absent), and
the others at (number, Done). `Survivor::compare` gives up whenever the two statuses differ.

The control imports the object without --bulk."""

import time

from harness import PORT, C, verdict
from nodes import TwoLeaders, connect, run
from old_disks import CONTROL, copy_disk, ok, pairs_beside_shard_0, put_back_and_repair

t = TwoLeaders()
open("one.csv", "w").write("id,data\n900001,x\n")
run("import", *(() if CONTROL else ("--bulk",)), "--objects", "t", "one.csv", *connect(PORT))
time.sleep(2)
early, late, pairs = pairs_beside_shard_0(t, 100)
c = C()
[ok(c("LINK.ADD", a, "likes", b)) for a, b in pairs]
copy_disk(t, early)
assert all(ok(c("LINK.DEL", a, "likes", b))[0] == 1 for a, b in pairs)
copy_disk(t, late)
put_back_and_repair(t, early, late)
c = C()
back = [(a, b) for a, b in pairs if ok(c("LINK.GET", b, "liked_by", a, "FRESH"))[2]]
verdict(
    back,
    f"{len(back)} of {len(pairs)} links are back, although their deletes had survived on the later copy",
)
