# A damaged copy showed no loss, and was deleted with a write that it had not applied

It was found after [an earlier fix](copy-without-position-deleted.md).

**How it showed.** The shard served on, although the copy had an acknowledged write that the voters lacked (`copy_without_position_exposes_no_loss`). And a story showed that a copy was deleted with a write that it had acknowledged but not applied.
That happened without a position if the clocks were behind, and always if the position was readable, since the log was then not looked at.

**Fix.** [The copy's other rows](../../core/store/src/copies/traces.rs) are read when it is opened, and are [judged once](../../core/store/src/replica/recovery/quarantined.rs), when the rebuilt replica has caught up.

- From format 10 on, the position is saved a second time beside the log, in another key space. It is evidence like any other position.
- In any format, the last version in the change feed was committed, by one of the primaries in the copy's log. If the history has none of those at that version, the shard is lost.
- Any copy, with a position or without, is deleted only if the history has the very entry of its last write. That is judged by term, index and nonce, from [the rows of ended terms](../../core/lineage/src/terms.rs), and no longer by a time.

**Tests.** `a_damaged_copy_without_a_position_exposes_old_disks`, `a_damaged_copy_is_kept_if_it_alone_has_a_write_that_it_had_not_applied`, and the planted defects *damaged-feed-not-evidence* and *unapplied-write-deleted*.
The simulator's operator now discards a copy only if the true history lacks its last write, or nothing readable says how far it has come, or the write is of an older format and its term has ended.

**Cost.** One more small row in each batch that applies entries, in format 10. A damaged copy whose log ends in a write that was never committed stays until an operator discards it. Before format 10, so may one whose last write lies in an ended term.

**Why an unapplied write stops nothing.** In one execution a voter logs a write, the primary dies before the commit, and the voter's disk is damaged. In the other the write is committed, and the other voters go back to disks from just before it. All disks are
the same in both, and promise 1 demands that the first serves on.

**Review.** The reviewer agrees that an unapplied write can stop nothing.
Two changes had left the simulator less strict than it could be. Its operator discarded any copy of an older format whose term had ended, and now leaves it to the node if the versions show the write. And nothing was checked after a recovery from a salvaged
copy without a position, whose objects and links must now all have been true at some time.
