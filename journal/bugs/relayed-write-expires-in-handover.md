# A write behind a block is refused if both of their shards hand over at once

**Status: open.** The test is `pipelines::no_write_behind_a_block_fails_while_both_of_their_shards_move`.

**How it shows.** In seed 410004959, at 29eaef6f and at ed53cd5e, shards moved to a new region about 200 ms away, with no fault. A write that was pipelined behind a block got `UNAVAILABLE the write was delayed for too long` after 1.8 s. It had not been made, so it could be retried.

**Cause.** To stay behind the block, the write is relayed through the outbox of the block's shard. Such a write [lasts only while its sender's client waits for it](../lost-blocks.md), or else a recovered shard could decide it twice. So a new primary delivers those that it inherits as expired.
The old primary goes on delivering them, and usually arrives first. Here the write's own shard was handing over too, and took none of its first three attempts. The successor's delivery then came 0.1 s before the fourth.

We first thought that this needs distant regions. But seed 460021685, at 13c6edfe and at ed53cd5e, showed it between regions 22 ms apart, in format 10. The block's shard handed over within its region, while the write's shard began a new era.
That shard took neither of the old primary's first two attempts, and the successor's delivery came 39 ms before the third.

**Attempts.** None. These were considered.

| Option | Why not |
|---|---|
| The follower sends the write again | Later writes of its pipeline may have been made, as one had in the seed. |
| A longer wait for the outbox before a handover | Such a wait [made moves fail distant blocks](move-refuses-distant-blocks.md). |
| The successor leaves inherited relayed writes to its predecessor for a while | Every later row to that shard would wait too. |
| The handover says which writes are still awaited | That is the likely fix, and needs a new format. |
