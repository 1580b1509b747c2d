# `liana check --repair` brought back a link whose acknowledged delete had survived on one side

**Status: fixed** where only one of the two shards was recovered, and in format 14 where both were, from intact copies. In the other cases [the repair no longer guesses](repair-guesses.md). Three more gaps [were found later](repair-distrusts-good-evidence.md).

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

A shard that serves between the two recoveries can take an add which the other then loses. So a side gives way only if it has not been written since its copy ended. That first went by the list's version at the scan, which left the link in any list that a client or an interrupted repair had written. The repair now asks for the link's own version.
A copy that has diverged counts as having ended where it did so, since the other cannot have deleted what a branch has added. An independent test suspected that case, and only a unit test has it.
The same rule decides between two values, where the later `TIME` used to win. The link still stays if a copy was damaged, or the two differ in a bulk load: a salvaged copy's missing rows and cursors prove nothing, and we have not tried to trust its readable parts.
By reading, two copies that are both from between an earlier recovery and its repair can be misjudged, since the config counts them as repaired.

**Tests.** `a_repair_keeps_a_link_deleted_although_both_of_its_shards_have_been_recovered` was the expected failure, and now has deletes and adds that either shard orders, in one recovery and in two. `a_repair_deletes_no_link_whose_add_came_between_two_recoveries` has the version's condition. `so_it_does_if_the_links_list_has_been_written_since` and `a_repair_keeps_what_the_later_of_two_recovered_copies_has_written` failed without the link's own version. `so_it_does_if_the_copy_that_has_the_delete_is_damaged_elsewhere` failed until [the repair stopped guessing](repair-guesses.md).

**Cost.** A row, an option of `SHARD.HISTORY` and its outcome in format 14. A recovery reads every cursor. A repair asks two questions for each pair of recovered shards, and one for each link that may give way.

## A loss that nothing has shown

**Who found it.** A reading of the first fix, which had caused it.

**How it showed.** A shard that had gone back to old disks with no witness counted as having lost nothing. If it lacked a link whose other side was on a recovered shard, the repair deleted that side.
It needs the recovered shard to order the link, since its cursor would otherwise have exposed the loss.

**Fix.** The shard that was not recovered prevails only by a write that the recovered one has lost. Its cursor now keeps the last delivery of the sender's previous history.

- If the recovered copy has come as far, it has lost no delivery, and its link stays. That is the case when disks are restored together, and only some shards are found out.
- Otherwise the repair reads the receiver's [feed](../../tools/data/src/check/feed_changes.rs) backwards, in windows that double, until it meets the mark of a delivery that the sender has kept. Deliveries come in order, so the feed has every lost one from there on. A link that none of them has changed stays.

Neither rule asks a clock, and neither deletes a link, so an error in them cannot lose one.

| Not chosen | Why |
|---|---|
| The cursor alone | It passed the first test, but a shard is usually recovered because it has lost deliveries. |
| To read the feed from a time | Versions can run ahead of the clock, so the window could miss a real delete, and bring the first bug back. |
| To keep every link whose delete no feed shows | That brings the first bug back after any recovery from a disk that is older than the feed. |
| To make every delivery name the one before, and so expose the loss | The sender would store a row for each destination, and write it for nearly every inverse write. |

**What stayed.** If the feed did not reach back so far, the two shards held the same links as after a lost delete, and the repair deleted the link. So it did after damage, and in format 13.

**Tests.** `a_repair_keeps_the_last_side_of_a_link_that_the_other_shard_has_lost_unnoticed` and `so_it_does_if_the_recovered_shard_has_lost_later_writes_to_that_shard` failed without the fix. `so_it_does_if_no_feed_shows_what_those_were` failed until [the repair stopped guessing](repair-guesses.md).

**Cost.** A position in a cursor's row after its source's recovery, and two options of `SHARD.HISTORY`, in format 14. A repair reads the feed since the loss once for each pair of shards that differ, and holds about 30 bytes for each link between them that it has changed. That was not timed on a large feed.
