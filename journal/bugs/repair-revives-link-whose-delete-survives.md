# `liana check --repair` brought back a link whose acknowledged delete had survived on one side

**Status: fixed** where only one of the two shards was recovered, and in format 14 where both were, from intact copies. [The rest is open](../../docs/known-issues.md).

**Who found it.** The runbook admitted it, and an independent reading of the documents counted it as a wrong answer.

**How it showed.** A user blocks another, which deletes a follow. One shard goes back to an older disk. After the repair, the blocked user follows again.

**Cause.** The repair took a missing side for a lost add, since the two sides alone cannot show which write was lost.

**Fix.** The config says which shards have been recovered since the last repair. A write of a link reaches both sides before it is acknowledged, in one order. So once the outboxes have drained, a shard that has lost nothing is at least as new as a recovered one, and its side is right.
If it lacks the link, the repair deletes that, under a watch on the side that orders it. If the sides differ, it no longer goes by their times. The recoveries are read after the links, so one that comes during the repair makes it delete nothing.

**What stays.**

- A purge whose shard has lost it leaves the object, which no other shard ever had a record of. The disks are then those of a cluster in which the object was never purged, and its links were deleted one by one, so no fix is possible. The runbook says to purge again.

**Tests.** `a_block_that_has_deleted_a_link_on_a_recovered_shard_is_completed_by_the_repair`, and `…_changed_a_link_…`.

**Cost.** One question to each shard for every round of up to 4,000 repairs.

## If both shards were recovered

That is the case after `--restored --all`. Each copy has a prefix of the link's writes, and the cursor of the shard that receives them has the position of the last delivery. So [the recovery now saves](../../core/model/src/replication/survivor.rs) where an intact copy ended, its terms and its cursors.
If the ordering copy has passed that position, it has the longer prefix. The repair deletes a link that only the shorter prefix has.

| Not chosen | Why |
|---|---|
| To compare the times at which the copies ended | Old disks are started before `--restored`, and every copy then ends at the present. |
| To compare the two lists' versions | Those are two clocks, and a later write to the list proves no delete. |
| To judge at the first delivery of the new history | That names only four terms, which a restore and a recovery can use up. |
| To look for the delete in the feeds | A recovery empties them. |
| To refuse, and ask the operator | Nobody can judge thousands of links, and conditional writes are refused meanwhile. |

A shard that serves between the two recoveries can take an add which the other then loses. So the link is deleted only if its list had not been written since the copy ended, by the version at the scan.
That leaves the link, as before, in a list that a client or an interrupted repair has written. The link's own version would end that, but no scan has it. It also stays if a copy was damaged, or the two differ in a bulk load.
By reading, two copies that are both from between an earlier recovery and its repair can be misjudged, since the config counts them as repaired.

**Tests.** `a_repair_keeps_a_link_deleted_although_both_of_its_shards_have_been_recovered` was the expected failure, and now has deletes and adds that either shard orders, in one recovery and in two. `a_repair_deletes_no_link_whose_add_came_between_two_recoveries` has the list's condition. `so_it_does_if_the_links_list_has_been_written_since` is expected to fail.

**Cost.** A row, an option of `SHARD.HISTORY` and its outcome in format 14. A recovery reads every cursor. A repair asks two questions for each pair of recovered shards in a round, and holds 8 more bytes for each unmatched link.

## A loss that nothing has shown

**It is open.** A shard that has gone back to old disks with no witness counts as having lost nothing. If it lacks a link whose other side is on a recovered shard, the repair deletes that side.
`a_repair_keeps_the_last_side_of_a_link_that_the_other_shard_has_lost_unnoticed` shows it, and is expected to fail. It needs the recovered shard to order the link, since its cursor would otherwise have exposed the loss.

No fix has been built. The intact shard's feed would show a real delete, but only for a day, and to keep every link whose delete it lacks would bring the first bug back after any recovery from an older disk.
Its cursor would clear only a recovered copy that has lost no delivery.
