# A repair guessed which side of a link was right, and exited with 0

**Status: fixed.** Two more cases were found later: [a delete](repair-revives-link-deleted-between-recoveries.md) and [a repair](repair-deletes-link-that-it-had-repaired.md) between two recoveries.

**Who found it.** Two cases were left by [the earlier fixes](repair-revives-link-whose-delete-survives.md), each with an expected failure. A reading of every branch for its evidence found the other two.

**How it showed.**

| After | The repair |
|---|---|
| One shard's unnoticed loss, and the other's recovery, with no feed | deleted a link's last side |
| Recoveries of both shards, one from a damaged copy | brought a deleted link back |
| A delete between the recoveries of the two shards, which only the outdated copy kept | brought the link back, since an outdated copy that lacked a link always gave way |
| No recovery, as after a disk that was wrongly trusted | kept the link, or the side with the later time, whichever write had been lost |

**Cause.** Where its evidence ended, the repair fell back on a likely answer. In the first two cases no rule can be right, since a lost add and a lost delete leave the same two shards.

**Fix.** [One function](../../tools/data/src/check/survivors.rs) returns the side that the evidence shows, or none. A link with none is left alone and printed whole, and the command fails without recording a repair, so conditional writes stay refused.
An ordinary add or delete decides it. The old fallback is now `--guess`, since nobody can judge thousands of links, which is why this fix had been rejected before.

The third case has evidence. If an outdated copy lacks the link, and its list has been written since, the repair reads that shard's deletes since its recovery.

**A wrong guess.** We expected that a cursor would hide what the second of two recoveries has lost, so the repair now reads the feed after several. But `a_repair_repeats_a_delete_that_the_second_of_two_recoveries_has_lost` passes with the old program too.

**What it still assumes.**

- A side that is missing on the only recovered shard is added, unless the other's feed or cursor contradicts that. This destroys nothing, and is wrong only if the other shard has lost a delete on [old disks with no witness](../../docs/reference/fault-model.md#what-liana-cannot-prevent). Without it, no link would come back after `liana recover --empty`.
- The feed is read from a little before the loss, and marks no delivery of deletes. So a change there counts as lost only if its version is not below that of the recovered side's link. Those are two clocks. A receiver that is behind leaves the link undecided. One that is ahead misleads only if the link was deleted and added again within that skew, and the receiver has then lost the add unnoticed.

**Not chosen.** To trust the readable cursors of a salvaged copy. Its rows can be older than its cursors, so a missing row would still prove nothing.

**Tests.** These fail with the old program, in the order of the table: `so_it_does_if_no_feed_shows_what_those_were`, `so_it_does_if_the_copy_that_has_the_delete_is_damaged_elsewhere`,
`a_repair_brings_back_no_link_whose_delete_came_between_two_recoveries` and `a_repair_leaves_a_link_alone_if_no_recovery_explains_its_missing_side`.
The first two had demanded an exit code of 0 together with the right link, which no program can give in both histories. They now demand the failure, the untouched link, and success after the operator's write.
The tests that plant a difference in a store now pass `--guess`, so [others](../../cli/tests/processes/repair_evidence.rs) race the default repair with clients and purges after real losses. The disk trials guess only what it leaves undecided.

**Cost.** After damage, after a loss that is older than the feed, and before format 14 is finalised, the operator may need a second command, and conditional writes are refused until then. A repair may read a shard's feed since its recovery once, and holds about 30 bytes for each delete in it. No format has changed.
