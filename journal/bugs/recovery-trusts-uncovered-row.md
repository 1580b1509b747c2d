# A recovery decides the end of its log by a stale row

**Ended by the rule that [a damaged copy's log is never run](../damaged-logs.md).** The account below, with its tests, is that of d155d02d.

Open. The test is `state::tests::lost_rows::a_refused_write_is_not_made_although_a_lost_table_uncovers_the_version_that_it_names`. It was found by reading, in the review of [the lost ranges](recovery-forgets-lost-ranges.md).

- **Symptom.** A lost table held an object's second version, and an intact one holds its first. The end of the log has an `IFVERSION` that names the first, and was refused. The recovery makes it. A merge would likewise be made into the older data.
- **Cause.** An object that is present counts as known, even in a lost range.
- **Failed attempt.** We counted every object in such a range as unknown. That leaves the refused write out. But a small new table spans nearly all ids, and few of their rows are stale.
  The recovery then drops acknowledged conditions and merges on intact objects, with their blocks and the new objects behind those. `a_condition_on_an_object_that_a_lost_range_only_spans_is_kept` guards against it.
- **The two executions.** In one, the lost table held a newer version of the object, and the condition failed. In the other it held only its neighbours, and the condition passed. The readable rows and the end of the log are the same once that write has left the log and the feed.
  [The plan](recovery-plan-omits-logs-end.md) lists the range, and warns that a refused write may be made.

**Review.** We agree with the two executions. If the lost write has the same version and size in both, the counters are equal too, and no readable row says which object it changed.
The argument covers only a write that has left the log and the feed. While a complete feed still has it, the recovery now [restores the object](unverified-copy-makes-refused-write.md) (`the_feed_replaces_an_older_row_that_a_missing_table_has_uncovered`). The applied part of the log is not used, and an uncovered object that the feed shows as deleted is not deleted again.
