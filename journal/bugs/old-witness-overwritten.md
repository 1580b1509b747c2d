# After 256 terms, the only witness of a loss was ignored and overwritten

**Status: fixed from format 10 on.** [One case](old-format-forgets-terms.md) remained before that, until [those formats were retired](../retired-formats.md).

**How it showed.** A sole voter went back to an old disk while its learner was down, and restarted 260 times. The learner returned, and installed a snapshot over the only copy of the later writes
(`old_witness_is_ignored_after_256_terms`).

**Cause.** The failover log remembers 256 terms, and a position from before them was treated as reached.

**Fix.** Such a position is now `Relation::Forgotten`, which proves nothing. A copy at such a position is never deleted unasked: a snapshot quarantines it, and `liana recover` lists it until an operator discards it.
From format 10 on, the log remembers 1,024 terms, and each term also leaves [a row on the disk](../../core/lineage/src/terms.rs), against which an older position is judged. So a witness counts however long it was away.

**Tests.** `a_learner_exposes_an_old_disk_after_more_terms_than_are_remembered`, `a_copy_whose_term_the_voters_have_forgotten_is_kept_when_a_snapshot_replaces_it`, and the planted defect *old-terms-forgotten*.

**Cost.** Up to 16 KiB of memory for each replica, in place of 4, and about 50 bytes on the disk for each election, until the shard is recovered. A position that is over 1,024 terms old costs a read on the worker's thread.

**Before format 10.** A term that ended in an older format leaves no row, and those formats may store nothing more (`old_format_ignores_witness_after_256_terms.py`). But their change feed may outlast the terms. A leader that has quarantined such a copy
now looks for the copy's last change in the rebuilt replica's feed, and the shard refuses if the feed reaches back that far and lacks it. That costs one read. The tests are `a_learner_exposes_an_old_disk_after_more_terms_than_an_older_format_remembers`
and `a_learner_that_has_only_missed_more_terms_than_an_older_format_remembers_shows_no_loss`.

**What remained before format 10.** The feed has been trimmed past that change too (`old_format_ignores_witness_older_than_feed.py`), or the witness is a follower. A healthy replica that was away for 256 terms, and one with writes that the voters lost before
those terms, both have a nonce that the voters do not know and a version below all that they remember. If the items have been written again since, the voters' disks are the same in both. To refuse both would let one healthy replica stop its shard, which promise 1 forbids.
Where the items have not been written again, a comparison of the two copies could tell, and is not made. The copy is kept. Notes beside the copy [were tried and undone](old-format-forgets-terms.md).

**Review.** A reviewer read the rows of ended terms, and their use by snapshots and recoveries, and found no fault.

**Review.** A second reviewer looked for a healthy copy whose last change is missing from the feed, after trims, a retention of 0, recoveries and salvages, by reading, and found none. The script still shows the remainder.
The argument holds only where the items have been written again, so the remainder is open, and not impossible.

**The script.** Since restarted voters [wait for every leader](former-voters-elect.md#every-leader-must-be-heard), its set-up timed out, because the voter refused while the learner was down.
It now passes `--trust-disk` to reach the same state. With that, it still says `DEFECT` at a2adec98, and says `held` now.
A reviewer found it as strict as before. Its verdict, restarts and timing are unchanged, and the option only removes a defence that would hide the bug.
