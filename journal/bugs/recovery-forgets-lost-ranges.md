# A real recovery did not know which rows were lost

Fixed. It was found in the review of [the lost rows of an outbox](lost-outbox-rows-shift-numbers.md).

- **Symptom.** [A refused `IFVERSION 0` was still made](recovered-log-makes-refused-write.md) once its object was unreadable. In the older formats, a row behind an unreadable outbox was still delivered under a new number.
- **Cause.** A recovery first makes the ranges of the items, the outbox and the cursors readable again, to keep the rows that lie in intact tables. The salvage then asked the engine what was unreadable, and found none of them.
  So every rule that depends on such a range was idle. Their tests call the salvage directly.
- **Fix.** [The recovery](../../core/store/src/store/recover.rs) keeps the ranges that it has made readable, and gives them to the state machine before it applies the end of the log.
- **Tests.** `a_refused_write_is_not_made_although_its_objects_range_has_been_made_readable` and `a_row_behind_a_lost_outbox_is_left_empty_although_its_range_has_been_made_readable` go through the store. Both failed without the fix.
- **Cost.** The costs of those rules now arise: [an acknowledged write that cannot be decided is lost](recovery-drops-undecided-writes.md), which [the plan says](recovery-plan-omits-logs-end.md).
- **What is left.** [An interrupted recovery forgot the ranges](interrupted-recovery-forgets-ranges.md), which is fixed from format 10 on. [A stale row in such a range is trusted](recovery-trusts-uncovered-row.md).

**Review.** Standalone servers and clusters of three voters took 150 or 250 plain, conditional, merging, link, block and purge writes. Their effects were then taken out of RocksDB's write-ahead log, so that the Raft log had yet to apply them,
and the largest table was damaged in 12 or 70 places. The same files were recovered with d587dc31 and with this fix. Clusters that began in this build were recovered with it alone.
The replicas agreed, and `liana check` passed after `--repair`. With 12 places, the two builds lost the same items. With 70, this one had up to six more items wrong, beside about 900 in both, and in no run had it fewer:

- An acknowledged `OBJ.PUT … IFVERSION 0` of a new id is lost if a shard's last block is, since every higher id then counts as lost. The plan lists "ids from N up".
- A block that is left out takes every later `OBJ.ADD` of that shard's log with it. The plan warns that writes to any id are in doubt.
- One inverse of a removed link stayed. [A blank row in the outbox can cause that](../damaged-logs.md#the-inverse-that-stayed). Its plan listed lost writes between shards, and `liana check` finds such a link.
- [Some writes were left out although they could be decided](recovery-doubts-known-objects.md), which is fixed.

The fix stays. The old build kept those writes by guessing that no condition had failed on a lost row, and when it guesses wrong it stores refused data without listing it.
`a_recovery_does_not_make_a_block_that_a_lost_object_had_refused` shows that on a real server after a power cut, and failed without the fix.
That test and its sibling passed without showing anything if an idle sync came just before the cut. They now repeat their set-up, at most ten times, until the plan says that the log has entries to apply, and otherwise fail.
