# After a recovery, a retype of a large link ended in `UNKNOWN`

**How it showed.** In damage seed 101005756 at 640513e4, long after the last fault. The recovery had left the link with one side.

**Cause.** The inverse of a large retype is [sent without its data](retypes-block-the-outbox.md). A destination that lacked the data applied half of it, and asked for the rest through its own outbox. Nothing tied that answer to the waiting reply.

**Fix.** A destination that lacks the data stops before that row and says so. The source reads the data from its own list, and sends the row again with it.
If a later write has replaced the data there too, the row only removes the old link, and its client gets `UNKNOWN`. The later row then sets that side right.
That replaces two kinds of outbox row, and [the check of a retry](retried-retype-acknowledged-early.md), which is now an ordinary one.

**Failed attempt.** The outbox first kept the whole row, and only a delivery left the data out. That was simpler, but [took too much memory](retypes-across-shards-exceed-margin.md).

**Tests.** The story `a_retype_whose_data_had_to_be_fetched_is_acknowledged`, which got `UNKNOWN` without the fix, and `a_destination_that_has_lost_the_link_does_not_confirm_the_move_and_asks_for_the_data`.
`a_retype_whose_data_is_gone_from_both_shards_holds_up_no_later_write` covers the replaced data, and fails if the move is never sent or is acknowledged. The simulator's model follows that case, but does not itself forbid its acknowledgment.

**Cost.** One outcome in format 10. After such a stop, the moves that were then in the outbox are sent with their data.

**Review** of the first attempt. By reading, a lost or repeated stop only leads to another attempt, the replies before a stop come with it, and a row that stops is not recorded as one of a cut's late writes. Backups under large retypes and failovers were whole,
and `retypes_block_the_outbox.py` held.

**Review** of the fix. A block that retyped 150 lost links was acknowledged, and no story left a link with one side. Two bugs were found where a later write has replaced the data:
[a retry was acknowledged too early](retry-of-superseded-retype-acknowledged.md), and [many such moves hold up the outbox](superseded-moves-stall-the-outbox.md).
The model accepts a move without its link only if the destination lacks the data. It does not check that the source has replaced it, which is left to the final comparison of the two sides.
