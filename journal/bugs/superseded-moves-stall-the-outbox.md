# Many retypes whose data is gone from both shards hold up an outbox

**It is fixed.** Moves exist only from format 10 on.

**How it showed.** A recovery had lost one side of 150 large links. One block retyped them, and another at once retyped them back. A `LINK.ADD` between the same two shards then ended in `UNKNOWN`. All links had both sides a minute later.
`superseded_moves_stall_the_outbox.py` runs that story.

**Cause.** [The source gave up a move's data](retype-after-loss-ends-unknown.md) only once the destination had stopped at that very move. So each took a round trip and a tick.

**Rejected.** To give up the data of all such moves at the first stop would remove links that the destination still has, until their later rows arrive.

**Fix.** A move can say that the source has replaced its data. The destination then makes it if it can, and otherwise removes the old link and goes on. Once the destination has stopped at one such move,
[the source](../../core/leader/src/outbox/channel.rs) marks all those that were then in its outbox. Their replies, and the retries behind them, become `UNKNOWN` as before.

**Tests.** The story `many_retypes_whose_data_is_gone_from_both_shards_hold_up_no_later_write`, which failed without the fix, and `a_superseded_move_is_made_if_the_destination_has_the_data_and_is_confirmed_in_any_case`.

**Cost.** A marked move gets `UNKNOWN` even if the destination had its data. Format 10 gains a meaning for a move without a new link, and no new type.

**Review.** In 230 random stories, lost links were retyped, written again and retried, while the primary handed over, was killed or was paused. No write was acknowledged while its link lacked the other side.
A story of its own showed that a marked move [removed the link that it replaced](superseded-move-removes-replaced-link.md), as it had before this fix. A recovery's replay of a marked move was only read.
