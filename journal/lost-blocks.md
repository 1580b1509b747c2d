# The retry of a block that a recovery has lost

**Problem.** A block's coordinator was recovered from an intact copy that lacked the block and its `ONCE` key. The retry passed for a first attempt, so a healthy shard
made its part again. [The reproduction](../testing/defects/known/retry_repeats_part_after_recovery_from_older_copy.py) got two objects from one `OBJ.ADD`.

Only the last option was built. The others were judged on paper.

| Option | Cost |
|---|---|
| Outlive the keys, as [a damaged copy does](damaged-logs.md) | Every recovery keeps its shard down for six minutes. |
| Refuse unknown keyed blocks that span shards for that long | Liana's clients give every write a key, so all such blocks fail. The lost half is never made. |
| Let every shard skip a part whose replies it has | Shards forget a key at different moments. A block that is sent again after 7 to 14 minutes would be made in part, with no fault at all. |
| Skip it only if a recovery has put it in doubt | One or two more key lookups for each keyed block and part, which the filter normally answers. |

**The rule.** Each shard already keeps the replies of its part. A recovery files a marker among the shard's keys, where it lasts as long as a lost key would have.
While the marker is there, the shard sends an unknown block's parts as doubtful, doubts the parts that it makes itself, and delegates no block. So the retry makes exactly the parts that are missing, at once.
[The stories](../testing/sim/tests/stories/lost_blocks.rs) cover a direct retry and a pipelined one. The simulator's random clients retry no block across a recovery.

## What is left

Format 10 cannot carry the mark. These two cases remain in format 11. They were found by reading, and have no test:

- The recovery has lost a [placement](../core/model/src/replication/once.rs), and homes change between the attempts. The retry's new object then goes to another shard.
- It has lost a delegation, and a second fault holds the delegate's part back from a third shard until the retry has arrived there.
