# A block that a recovery could not decide changed the outcomes of later writes

- **Symptom.** The end of a log held a block whose condition asked about [a lost object](recovered-log-makes-refused-write.md). It had been made, and the recovery refused it. A later `IFVERSION 0` on another of its objects, which had got `CONFLICT`, then passed.
  If the block had added an object, the next `OBJ.ADD` was stored under that object's id, in place of the one that its client had been given.
- **Cause.** Only the unreadable rows counted as unknown, and not what such a block may have written.
- **Fix.** For the rest of the log, conditions on the block's items are refused. If it took new ids, no further object is added, and no absent one with a later id meets a condition.
- **Tests.** `a_write_that_was_refused_because_of_a_block_is_not_made_once_that_block_cannot_be_decided` and `a_new_object_does_not_get_the_id_of_one_whose_block_cannot_be_decided`. Both failed without the fix.
- **Cost.** Those later writes are lost with the block, even if they had succeeded.

**Review.** An independent reviewer found that the fix [dropped more than it had to](undecided-block-drops-too-much.md) and [split a later block](recovery-splits-local-block.md), and that [an update hid a lost object](update-hides-lost-object.md). Those are fixed. So, from format 10 on, is [the shift of the outbox's numbers](recovery-shifts-outbox-numbers.md).
