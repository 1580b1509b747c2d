"""`liana check --repair` overwrites the last copy of a link's acknowledged data with the older data, and
exits with 0.

Promises: the runbook says "If both shards were recovered, it goes by the later copy", and P9-c that Liana
never overwrites what may be the last copy. (reference/commands.md still has the older rule, "the one with the
later time", and says nothing of equal times.)

Trigger: a link's data is edited and its TIME is kept, as for a member's role. Both leaders then go back to
intact disks, one from before the edits and one from after them. The control gives each edit a later TIME.

Cause: `lost_deletes::find` compares the surviving copies only for links with one side. With two,
`side_to_keep` (tools/data/src/check/inverses.rs) goes by the links' times, and a tie goes to the higher
id."""

from harness import C, verdict
from nodes import TwoLeaders
from old_disks import CONTROL, copy_disk, ok, pairs_beside_shard_0, put_back_and_repair

t = TwoLeaders()
early, late, pairs = pairs_beside_shard_0(t, 100)
pairs = [(a, b) for (a, _), (_, b) in zip(pairs, reversed(pairs), strict=False)]
c = C()
[ok(c("LINK.ADD", a, "likes", b, "TIME", 1000, "DATA", "admin")) for a, b in pairs]
copy_disk(t, early)
[ok(c("LINK.ADD", a, "likes", b, "TIME", 1001 if CONTROL else 1000, "DATA", "banned")) for a, b in pairs]
copy_disk(t, late)
put_back_and_repair(t, early, late)
c = C()
old = [(a, b) for a, b in pairs if ok(c("LINK.GET", b, "liked_by", a, "FRESH"))[2][0][2] != b"banned"]
verdict(
    old,
    f"{len(old)} of {len(pairs)} edits had survived on the later copy, and have been overwritten",
)
