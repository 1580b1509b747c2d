# A recovery leaves out acknowledged writes that it cannot decide

**Ended by the rule that [a damaged copy's log is never run](../damaged-logs.md).** The account below, with its tests, is that of d155d02d.

Open. The test is `state::tests::lost_rows::acknowledged_writes_are_kept_although_a_lost_range_might_have_refused_one`. It is the cost of [not making refused writes](recovery-forgets-lost-ranges.md), and was found in the review of that fix.

- **Symptom.** A copy has lost a range of rows, and its log has entries to apply. The recovery loses these acknowledged writes among them, which d587dc31 kept:
  - A condition or a merge on an object that is absent and lies in that range. That includes an `OBJ.PUT … IFVERSION 0` of an id that never existed. If the shard's last block of objects is lost, the range has every higher id.
  - The whole of a block with such a write.
  - If that block adds an object, every later `OBJ.ADD` in that shard's log, and the blocks that have one.

  In real recoveries with 70 damaged places, up to six more items were wrong than with d587dc31, beside about 900 in both. No run had fewer.
  In one of them the inverse of a removed link stayed behind. That was not traced, so it may have another cause. `liana check` finds such a link.
- **Cause.** The log holds commands and not their outcomes, so a recovery leaves out a write whose outcome depends on a lost row. Behind a block that may have taken an id, it cannot know which id a client was given.
- **Failed attempt.** d587dc31 treated a lost row as one that never existed. That keeps a write if the guess is right. If it is wrong, it stores data that was refused, or gives an object the id of another.
- **The two executions.** In one, the lost range held the object, and `IFVERSION 0` was refused. In the other it held only its neighbours, and the write was acknowledged. The readable rows and the end of the log are the same once the object's last write has left the log and the feed.
  In a block with an `OBJ.ADD`, the next new object gets different ids in the two. While the log or the feed still has that write, a recovery could tell more, which was not attempted.
- **What the operator sees.** [The plan](recovery-plan-omits-logs-end.md) lists the range, and warns that an acknowledged write to any id may be lost. It does not name the writes.
