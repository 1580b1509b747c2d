# Excused disks voted again in a shard that had once been recovered

**It is fixed from format 12 on.** An independent test of restarts found it, on real processes. [An earlier fix](excused-majority-never-recovers.md) caused it.

**How it showed.** A shard was recovered. Most of its voters were later excused, and returned. They voted again, with no new recovery.

**Cause.** Excused voters count in a recovered history if the others are no majority, and nothing said whether the excuse or the recovery had come first. An excused sole voter was also taken for a history's founder during any ordinary move.

**Fix.** A replica [saves the history](../../core/store/src/store/incarnations.rs) in which it hears that one of its voters is excused. The exceptions hold only in a recovered history that began afterwards. An excused disk hears of its excuse before it joins that history, so it holds itself back.

We did not mark the shard as lost instead, which would have needed no new field. A replica that was long away could hear of two old excuses at once, and stop a healthy shard.

**Test.** `excused_disks_do_not_vote_in_a_shard_that_was_recovered_before_the_excuse` was an expected failure. It now also restarts the leaders, and recovers again. `an_excused_sole_voter_that_returns_during_a_move_takes_no_write` has the other case.

**Cost.** One more field in the inventory's row. Until format 12 is finalised, nothing is saved, and the bug remains.
