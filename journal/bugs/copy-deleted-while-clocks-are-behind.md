# The last copy of a write was deleted, if its position was unreadable and the clocks were behind

**How it showed.** In a story, the clocks were set back by 100 s, two voters returned to old disks, and the third lost the row with its position. It deleted its damaged copy, which alone had the last write.

**Cause.** The time in the last write's entry stood in for its version. While the clock is behind a shard's versions, that time is below versions that the old disks had, so the write seemed to be among them.

**Fix.** The last version in the copy's change feed is used if it is higher, and the copy stays if that part of the feed is damaged, or the feed is switched off. A write that is not in that feed is
still judged by its time: a change of the catalog, or one that the copy had not applied.

**Tests.** `a_damaged_copy_without_a_position_is_deleted_only_if_the_others_have_its_last_write` and `a_damaged_copy_without_a_position_or_a_feed_is_kept`.

**Cost.** Damage to the position leaves a copy for the operator to discard, if the end of the feed is damaged too or the feed is off. No format changes.

**Since then.** The write is [identified by its entry](damaged-copy-shows-no-loss.md), so no time and no feed decide a deletion any longer.
