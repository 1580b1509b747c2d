# A restore had half of a block that raced a clear

**Who found it.** The design's own entry suspected it, and an independent test of restores showed it.

**How it showed.** Blocks put a user and added it to a list that was being cleared. The cluster kept both writes. A restore to just after the clear had the object without the link, for 5 to 9 blocks in a run.

**Cause.** The restore told by its time whether a link was older than the purge. The purge goes by whether the link's inverse has arrived.

**Fix.** From format 12 on, [the feed says which versions have arrived](../restores-without-clocks.md) from each shard. In format 11, the restore looks at what became of the link after the moment.

**Tests.** `a_link_whose_inverse_was_on_its_way_outlives_a_clear`, and the same in format 11, which the previous release fails. The drill `archive` has the episode `race_purges`.

**A link that is written again.** Format 11 has not recorded which of two writes saved a link. But inverses arrive in order. So the earlier write was on its way if the link was spared more often than it was added after the moment,
or if the purge ended with the link neither spared nor deleted. The tests are `a_link_that_raced_a_clear_and_was_written_again_outlives_it_in_format_11` and the one after it.

**What is certain the other way.** The link goes if the backup had finished a round since its write, or if its next change is a delete that was decided by the moment, as the purge's own is. So it does if it was never spared and the purge has not ended, since a covered moment's inverses have all arrived.
Without those rules, every moment within a large purge of recent links would be refused.

**What cannot be told.** Otherwise a restore refuses the moment, and names [the nearest exact ones](restored-ttl-grows-by-pause.md). With `--inexact`, the link is judged by its time.
`a_moment_of_format_11_is_refused_if_a_link_raced_a_whole_clear_and_was_deleted_later` tests that. These two histories leave the same records on both shards, since a backup saves only the ordering side of a link:

1. The add's inverse arrives. The clear begins, and finds the link. After the moment, a client deletes the link just before the purge's delete arrives, and the purge ends.
2. The clear begins, and does not find the link. After the moment, the purge ends, and a client deletes the link.

The first must be restored without the link, and the second with it. Only the order of the client's delete and the purge's end differs, and those have the times of two shards, which skew can put in either order.

**Cost.** A mark in each delivery, and a version with each saved link that has an inverse.
