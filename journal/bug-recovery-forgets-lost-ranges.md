# A real recovery did not know which rows were lost

Fixed. It was found in the review of [the lost rows of an outbox](bug-lost-outbox-rows-shift-numbers.md).

- **Symptom.** [A refused `IFVERSION 0` was still made](bug-recovered-log-makes-refused-write.md) once its object was unreadable. In the older formats, a row behind an unreadable outbox was still delivered under a new number.
- **Cause.** A recovery first makes the ranges of the items, the outbox and the cursors readable again, to keep the rows that lie in intact tables. The salvage then asked the engine what was unreadable, and found none of them.
  So every rule that depends on such a range was idle. Their tests call the salvage directly.
- **Fix.** [The recovery](../core/store/src/store/recover.rs) keeps the ranges that it has made readable, and gives them to the state machine before it applies the end of the log.
- **Tests.** `a_refused_write_is_not_made_although_its_objects_range_has_been_made_readable` and `a_row_behind_a_lost_outbox_is_left_empty_although_its_range_has_been_made_readable` go through the store. Both failed without the fix.
- **Cost.** The costs of those rules now arise: a write that cannot be decided is left out, which [the plan says](bug-recovery-plan-omits-logs-end.md).
- **What is left.** The ranges are kept only in memory. If that attempt fails or its node stops, the next one finds an unverified copy, and is as blind as for any other. It lists the copy as unverified. To store the ranges would need a new row, and was not attempted.
