# After 256 terms, the only witness of a loss was ignored and overwritten

**How it showed.** A sole voter went back to an old disk while its learner was down, and restarted 260 times. The learner returned, and installed a snapshot over the only copy of the later writes
(`old_witness_is_ignored_after_256_terms`).

**Cause.** The failover log remembers 256 terms, and a position from before them was treated as reached.

**Fix.** Such a position is now `Relation::Forgotten`, which proves nothing. A copy at such a position is never deleted unasked: a snapshot quarantines it, and `liana recover` lists it until an operator discards it.
From format 10 on, the log also remembers 1,024 terms, so the loss itself is detected for four times as long.

Beyond that the shard goes on serving. To refuse would let one healthy replica that had merely been away for long stop its shard, which promise 1 forbids, and to remember every term would grow with uptime.

**Tests.** `a_learner_exposes_an_old_disk_after_hundreds_of_terms` and `a_copy_whose_term_the_voters_have_forgotten_is_kept_when_a_snapshot_replaces_it`.

**Cost.** Up to 16 KiB for each replica, in place of 4. A replica that returns after more terms than are remembered leaves a copy for the operator to discard.

**Review.** A reviewer read the change, and confirmed in a story that the shard serves on beyond the remembered terms (`witness_is_ignored_after_1024_terms`).
