# After a recovery, a retype of a large link ended in `UNKNOWN`

**How it showed.** In damage seed 101005756 at 640513e4, long after the last fault. The recovery had left the link with one side.

**Cause.** The inverse of a large retype is [sent without its data](bug-retypes-block-the-outbox.md). A destination that lacked the data applied half of it, and asked for the rest through its own outbox. Nothing tied that answer to the waiting reply.

**Fix.** The outbox keeps the whole inverse write, and only a delivery leaves the data out. A destination that lacks it stops before that row and says so, and the source sends the row again whole. So a move is never half made.
That replaces two kinds of outbox row, and [the check of a retry](bug-retried-retype-acknowledged-early.md), which is now an ordinary one.

**Tests.** The story `a_retype_whose_data_had_to_be_fetched_is_acknowledged`, which got `UNKNOWN` without the fix, and `a_destination_that_has_lost_the_link_does_not_confirm_the_move_and_asks_for_the_data`.
The simulator's model no longer has a case for half a move.

**Cost.** One outcome in format 10. The source writes and reads the moved data once more, as it does in the older formats. After such a stop, that pair of shards sends all moved data until its outbox is empty.

**Review.** By reading, a lost or repeated stop only leads to another attempt, the replies before a stop come with it, and a row that stops is not recorded as one of a cut's late writes. Backups under large retypes and failovers were whole,
and `retypes_block_the_outbox.py` held. The whole rows [cost memory](bug-retypes-across-shards-exceed-margin.md). An outbox under steady traffic may never be empty, and then goes on sending whole rows.
