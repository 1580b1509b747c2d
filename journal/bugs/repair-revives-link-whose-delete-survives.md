# `liana check --repair` brought back a link whose acknowledged delete had survived on one side

**Status: fixed** where only one of the two shards was recovered. It is [open](../../docs/known-issues.md) where both were.

**Who found it.** The runbook admitted it, and an independent reading of the documents counted it as a wrong answer.

**How it showed.** A user blocks another, which deletes a follow. One shard goes back to an older disk. After the repair, the blocked user follows again.

**Cause.** The repair took a missing side for a lost add, since the two sides alone cannot show which write was lost.

**Fix.** The config says which shards have been recovered since the last repair. A write of a link reaches both sides before it is acknowledged, in one order. So once the outboxes have drained, a shard that has lost nothing is at least as new as a recovered one, and its side is right.
If it lacks the link, the repair deletes that, under a watch on the side that orders it. If the sides differ, it no longer goes by their times. The recoveries are read after the links, so one that comes during the repair makes it delete nothing.

**What stays.**

- If both shards were recovered, as after `--restored --all`, the link is kept. To tell, the repair would need each copy's end and each link's version. Neither is kept where a tool can read it, and we did not build that.
- A purge whose shard has lost it leaves the object, which no other shard ever had a record of. The disks are then those of a cluster in which the object was never purged, and its links were deleted one by one, so no fix is possible. The runbook says to purge again.
- A loss that nothing has exposed counts as none. If such a shard lacks a link, and the other side is on a recovered shard, the link is now deleted.

**Tests.** `a_block_that_has_deleted_a_link_on_a_recovered_shard_is_completed_by_the_repair`, and `…_changed_a_link_…`. The expected failure is `a_repair_keeps_a_link_deleted_although_both_of_its_shards_have_been_recovered`.

**Cost.** One question to each shard for every round of up to 4,000 repairs.
