# After an undecided block, a recovered shard's row passed for a duplicate

Fixed from format 10 on. No node [serves in an earlier one](../retired-formats.md) any more. The test of that case was `state::tests::outbox_padding::no_row_of_an_older_format_that_follows_an_undecided_block_passes_for_a_duplicate`.

- **Symptom.** A log ended with a conditional block, another block and a link. The destination had had the two blocks' parts. The recovery [could not decide the first block](undecided-block-misleads-recovery.md), and the link never got its other side (`state::tests::outbox_padding::no_row_that_follows_an_undecided_block_passes_for_a_duplicate`).
- **Cause.** The end of the log numbers the outbox's rows again, and a refused block took no number. So the link's row got one that the destination's cursor had passed. A trim later in the log deleted such a row too.
  An `IFLINK` on a lost list had the same effect, and so had each step of a purge whose list was lost.
- **Fix.** The numbers now [depend on the log's commands alone](../../core/state/src/outbox_padding.rs). A link or a block that is turned away in the log, for any reason, puts an empty row in the place of each row that it would have made.
  So does each link that a purge's step names and does not delete. Rows, cursors, trims and messages are as they were, and so is what a cursor proves.
- **Tests.** `no_row_that_follows_an_undecided_block_passes_for_a_duplicate`, `a_block_with_links_takes_the_same_numbers_whether_or_not_it_was_made`, `a_conditional_link_takes_its_number_whether_or_not_it_was_added` and `a_purge_of_a_lost_list_takes_the_numbers_of_its_deletes`.
  All failed without the fix. The simulator's model pads its outboxes too, so every seed compares the numbers.
- **Cost.** A refused write to several shards costs as many rows as one that is made, but small ones. Its reply does not wait for them, and they go with the next delivery or heartbeat. It needs format 10, since every replica must number alike.
- **Failed attempt.** We first gave an undecided block its empty rows only in the recovery. If the block had been refused, the later numbers were then too high, and the second block added its object twice.
  That is worse, since it can overwrite newer data on a healthy shard. `no_row_that_follows_an_undecided_block_is_applied_twice` guards against it. In the older formats, the copy is the same in both cases, and the cursor is only a number.
- **Not chosen.** Each row, cursor and trim could name the entry and the command that made the row. That changes every delivery, but would also cover [a copy that has lost rows of the outbox itself](lost-outbox-rows-shift-numbers.md).

**Review.** Every path that makes a row was compared with the padding, and copies were recovered without their `ONCE` keys, their outbox and their cursors. [A retried part took no number](retried-part-takes-no-number.md), which is fixed.
After that, 4,000 random logs of blocks, retries, relayed writes, purges and trims took the same numbers in an intact shard and in a copy without some items or keys.
Refused writes now add to the outbox of an unreachable shard as made ones do, and a leader that stops waits for their rows too.

**Second review.** A primary logs no write whose destination has a backlog of over 50,000 rows, and the empty rows count. After that, a write that would have got `CONFLICT` gets `UNAVAILABLE`.
A write that is refused for a nearly full disk is never logged, and takes no row. A refused delete does, but a smaller one than if it had been made. `refused_writes_towards_an_unreachable_shard_take_bounded_room_and_deletes_go_on` stages this, and failed without the limit.
The limit is not checked for the rows that a delivered part or a relayed write makes on a second shard, whether it is made or refused there.
That is right, by our reading. A part is already committed, so to refuse it would only move the backlog to the coordinator, and stall the outbox between two healthy shards. A follower sends no write once one of its shards has had no route for a second.
So the backlog grows only while followers reach a shard that a leader cannot. Its rows are then on disk alone, and no larger than the writes that made them.
