# A recovery restores a deleted object from a stale feed

**Ended by the rule that [a damaged copy's log is never run](../damaged-logs.md).** `a_stale_feed_does_not_restore_a_deleted_object_although_nothing_shows_that_it_is_stale` stages this case, and passes.
The account below, with its tests, is that of d155d02d.

After a first fix, it remained if nothing shows that the counters are stale. Its test was `store::recover::tests::a_stale_feed_does_not_restore_a_deleted_object_although_nothing_shows_that_it_is_stale`. It was found in the review of [the fix that reads the feed](unverified-copy-makes-refused-write.md), which caused it.

**How it shows.** Missing tables take a copy's counters and its feed back to the same entry, while the graph keeps a later deletion. The end of the log names the object, so the recovery restores it.
The deletion is not made again if the log has lost it, or if it is in a block whose condition now fails on a row that the block itself had written.

**Cause.** A feed that agrees with the counters was taken to be current, but both can be stale.

**Fix.** The feed is [not used](../../core/store/src/copies/promote.rs) if an item is newer than the counters, or if the second position is ahead of them.

**Tests.** `a_stale_feed_does_not_restore_an_object_that_a_block_has_deleted` and `a_stale_feed_does_not_restore_an_object_whose_deletion_has_left_the_log`. Both failed without the fix.

**Cost.** Such a copy is recovered as if it had no feed. So is one whose long lists an earlier attempt has repaired, since those have new versions. No format changes.

**What remains.** No later item has survived, the second position is stale too (formats 8 and 9 have none), and the end of the log names the object but does not delete it again. The operator is told that any row of such a copy may be stale.

**The two executions.** In one, the log's last entry was the last that the copy had applied, and a missing table held the object. In the other, the next entry deleted the object, and is lost with the newer counters and feed. A deletion leaves no row, so the readable rows are the same.
The first needs fewer missing tables than the second, so the object is restored.
