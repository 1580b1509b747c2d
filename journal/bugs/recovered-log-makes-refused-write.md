# A recovery made a write that had been refused

- **How it showed.** It is a sibling of [the reused type number](recovered-log-reuses-type-number.md), and was found by reading. `OBJ.PUT … IFVERSION 0` got `CONFLICT`. The object's row was then lost, and `liana recover` applied the end of the log, where the condition now held.
  A block with that condition made all of its writes, on other shards too.
- **Cause.** The log holds commands and not their outcomes, and a lost row looks like one that never existed.
- **Fix.** A recovery refuses each command in the log whose condition asks about an item in an unreadable range, unless an earlier command has written that object again. That covers `IFVERSION`, `KEEPTYPE`, `IFLINK`, and a block's merges.
- **Tests.** `a_write_that_an_object_refused_is_not_made_once_that_object_is_lost` and `a_link_that_had_to_be_absent_is_not_added_once_its_list_is_lost`. Both failed without the fix.
- **Cost.** Such a command may have succeeded the first time, and is then lost with the other items of the range that the operator has accepted to lose. So are the other writes of its block that had not been delivered.
- **What a copy cannot tell.** [An unverified copy that lacks an object](unverified-copy-makes-refused-write.md), with `IFVERSION 0` in its log, is the same bytes whether a missing table held that object or it never existed, once that object has left the feed. The operator is told that any row of such a copy may be stale or missing.
  The same holds for a lost `ONCE` key or fence, which the report calls lost bookkeeping.

**Review.** An independent reviewer found that [such a block misled the writes after it](undecided-block-misleads-recovery.md). The reviewer agrees that the copy's rows and log cannot tell a missing object from one that never existed.
Its change feed may still name the object, so a scan of the feed could tell for a recent one, and is not made.

**Second review.** The fix was idle in a real recovery, which [had forgotten the lost ranges](recovery-forgets-lost-ranges.md). That is fixed.
