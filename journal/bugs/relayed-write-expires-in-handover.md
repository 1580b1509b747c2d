# A write behind a block is refused if both of their shards hand over at once

**How it shows.** In seed 410004959, at 29eaef6f and at ed53cd5e, shards moved to a new region about 200 ms away, with no fault. A write that was pipelined behind a block got `UNAVAILABLE the write was delayed for too long` after 1.8 s. It had not been made, so it could be retried.

**Cause.** To stay behind the block, the write is relayed through the outbox of the block's shard. Such a write [lasts only while its sender's client waits for it](../lost-blocks.md), or else a recovered shard could decide it twice. So a new primary delivers those that it inherits as expired.
The old primary goes on delivering them, and usually arrives first. Here the write's own shard was handing over too, and took none of its first three attempts. The successor's delivery then came 0.1 s before the fourth.

We first thought that this needs distant regions. But seed 460021685, at 13c6edfe and at ed53cd5e, showed it between regions 22 ms apart, in format 10. The block's shard handed over within its region, while the write's shard began a new era.
That shard took neither of the old primary's first two attempts, and the successor's delivery came 39 ms before the third.

**Fix.** After a handover, the successor stops at such a row for up to 2.5 s, while the old primary delivers it and reports that. It asks the destination once how far it is, since the row may have arrived before. No write lasts any longer than it did, and no format changes.

**Test.** The story `no_write_behind_a_block_fails_while_both_of_their_shards_move`, which was an expected failure.

**Cost.** Later rows to that one shard wait too, usually for a round trip or two.

| Rejected option | Why |
|---|---|
| The follower sends the write again | Later writes of its pipeline may have been made, as one had in the seed. |
| A longer wait for the outbox before a handover | Such a wait [made moves fail distant blocks](move-refuses-distant-blocks.md). |
| The handover says which writes are still awaited | The successor would not know when the client has been answered, so a recovered shard could decide the write again. |
