# Listing the blocks that a recovery leaves in part

**The problem.** A recovery that accepts a loss can leave a part of a block, since the other shards keep theirs. That cannot be prevented, but no command could even find such a block.

**The first guess was that the feed's origins are enough.** They are for half of the cases. If the recovered shard was the coordinator, the other shards' parts name a log entry that it no longer has.
But if it was a participant, the coordinator's row did not say where the block's parts had gone. And the recovered shard's own feed cannot say what it has had, because a recovery empties it.

| Option | Outcome |
|---|---|
| Judge by time: a part of a block that is later than the copy is lost | It is exact for those, but cannot decide the blocks that were on their way when the copy ended, and those are the likeliest to be torn. Not built. |
| Let the destination note when its cursor jumps | A jump comes only with the next delivery, which may never come, and most jumps are harmless. Not built. |
| Have the node read the copy's feed before it is emptied | It is exact, also between two recovered shards, but minutes of every block must travel to the command. Not built. It is the next step, if that case matters. |
| **Name each part's shard and number in the coordinator's row, and compare that with the copy's cursors** | [Built](../tools/admin/src/recover/partial_blocks.rs). A cursor is one number for each pair of shards. |

The mark is new in format 13, and every block has one, so that a block without it is known to be from an earlier format. It takes three bytes, and a shard's number and a sequence number for each part.

The command settles every shard twice before it reads. Otherwise a block that is being delivered just then would look torn. It reads the feeds twice, first for the torn blocks and then for their changes, so that it holds no others in memory.

**Measured.** On one machine, 200,000 blocks of two puts went to 16 shards, and a leader with four of them lost the second half. The command listed 50,000 blocks, which were exactly those that reads found torn. It took 1.2 s with the recovery, in one run.

**What it cannot tell** is in [the runbook](../docs/operate/runbook.md#blocks-that-are-left-in-part), and the command says so in each case. The node keeps the cursors only in memory, so the search cannot be repeated.

**Tests.** `a_recovery_lists_exactly_the_blocks_that_it_leaves_in_part` tears blocks from both ends, beside whole ones, lost ones and a writer that goes on. Another test runs without a feed.
