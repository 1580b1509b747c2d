# Many retypes whose data is gone from both shards hold up an outbox

**It is open.**

**How it showed.** A recovery had lost one side of 150 large links. One block retyped them, and another at once retyped them back. A `LINK.ADD` between the same two shards then ended in `UNKNOWN`. All links had both sides a minute later.
`superseded_moves_stall_the_outbox.py` runs that story.

**Cause.** [The source gives up a move's data](bug-retype-after-loss-ends-unknown.md) only once the destination has stopped at that very move. So each takes a round trip and a tick.

**Rejected.** To give up the data of all such moves at the first stop would remove links that the destination still has, until their later rows arrive.

**Still to try.** A move could say that its data is gone from the source. The destination would then make it if it can, and otherwise remove the old link and go on.
