# A recovery's plan did not say that it may lose writes to intact items

Fixed. It was found in the review of [the write that was refused for its cost](recovery-makes-costly-write.md).

- **Symptom.** The plan said that it loses the objects and lists in a range of ids. The recovery also left out acknowledged writes to other ids: the rest of [a block that it could not decide](undecided-block-misleads-recovery.md), and the conditional writes and new objects behind that.
- **Cause.** The plan named the unreadable rows, and not what depends on them.
- **Fix.** If a copy has lost rows and has entries to apply, [the plan](../../tools/admin/src/recover/text/steps.rs) counts those entries, and says that their writes to any id may be lost, or be made although they were refused. It does not name the writes.
- **Test.** `the_plan_says_that_the_end_of_a_damaged_copys_log_puts_writes_to_other_ids_in_doubt`, which looks for a sentence that the plan lacked.
- **Cost.** None.

**Review.** The test failed with the warning disabled. Real recoveries of damaged tables printed it.
