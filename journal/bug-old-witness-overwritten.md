# After 256 terms, the only witness of a loss was ignored and overwritten

**How it showed.** A sole voter went back to an old disk while its learner was down, and restarted 260 times. The learner returned, and installed a snapshot over the only copy of the later writes
(`old_witness_is_ignored_after_256_terms`).

**Cause.** The failover log remembers 256 terms, and a position from before them was treated as reached.

**Fix.** Such a position is now `Relation::Forgotten`, which proves nothing. A copy at such a position is never deleted unasked: a snapshot quarantines it, and `liana recover` lists it until an operator discards it.
From format 10 on, the log remembers 1,024 terms, and each term also leaves [a row on the disk](../core/store/src/state/ended_terms.rs), against which an older position is judged. So a witness counts however long it was away.

**Tests.** `a_learner_exposes_an_old_disk_after_more_terms_than_are_remembered`, `a_copy_whose_term_the_voters_have_forgotten_is_kept_when_a_snapshot_replaces_it`, and the planted defect *old-terms-forgotten*.

**Cost.** Up to 16 KiB of memory for each replica, in place of 4, and about 50 bytes on the disk for each election, until the shard is recovered. A position that is over 1,024 terms old costs a read on the worker's thread.

**Still open before format 10.** A term that ended in an older format leaves no row, and those formats may store nothing more (`old_format_ignores_witness_after_256_terms.py`). A healthy replica that was away for 256 terms, and one with writes that the voters lost before
those terms, both have a nonce that the voters do not know and a version below all that they remember. To refuse both would let one healthy replica stop its shard, which promise 1 forbids. The copy is kept.

**Review.** A reviewer read the rows of ended terms, and their use by snapshots and recoveries, and found no fault.
