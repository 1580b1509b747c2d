# Writes and blocks that followed a block failed in a healthy cluster

**It is fixed**, from format 10 on. A long chain of writes that must still take turns is shed, which is a known issue.

**How it showed.** `writes_behind_a_block_are_refused.py` had 12 of 20 writes refused, and `pipeline_of_blocks_fails_with_no_fault.py` 5 of 12 blocks. In seeds 30219313, 30904940 and 71023009 a write
that had waited for earlier writes was refused.

**Cause.** A write to one of a block's items waited in its session for that block's reply, while its own five seconds ran.

**Fix.** The later write takes the earlier block's path, whose log and outbox keep the order ([pipeline.rs](../../core/model/src/replication/pipeline.rs)).

- A single write is relayed through the coordinator's outbox. Its own shard still checks its condition, its key and its expiry.
- A block without conditions is delegated to that coordinator. If it has a `ONCE` key, its own coordinator first records the delegate, so every retry finds the shard that decides it. All the blocks of a pipeline ask at once.
- A write that has had to wait is sent only if its round trips, by the cluster config, fit into the time that is left. Otherwise it gets `OVERLOADED`. The old fixed allowance of 1.8 s ended in `UNKNOWN` between distant regions.

**What still waits.** A merge is not relayed, because a shard must be free to turn it away for its cost, and cannot turn away the parts behind it. A block with conditions must be decided on their shard. A purge's deletes
take yet another path. A block behind plain writes, or behind two chains, waits once, and all that follows it starts with it. `chain_of_merges_and_blocks_is_shed.py` shows the refusal. A chain that could have finished [was shed too](chain-shed-early.md).

| Option that we did not build | Why not |
|---|---|
| Delegate a keyed block without asking, and let each participant recognize its own writes | A part can wait in an outbox for longer than a key lasts. |
| Relay a whole block to its own coordinator | Its parts then leave from another outbox, and can overtake. Only a retry goes this way, and it flies alone. |
| Restart the deadline of a write that has waited | The contract allows five seconds. |

**Tests.** The stories in `pipelines.rs`, with and without keys, and `keyed_writes_behind_blocks_are_refused.py`. The three seeds pass, but later changes have shifted what they do, so a story stages a handover behind a block. The planted defect is `delegate-ignored`.
The simulator excuses a refusal only behind two writes that really must take turns, or behind one that a fault has hit. It lets a write fail if a shard by way of which it may go cannot take writes.

**Cost.** A relayed write takes one more commit, and so does a keyed block that is delegated. Both depend on the earlier block's coordinator, and so do that block's retries for as long as its key lasts.
Format 10 gains a command, a kind of outbox row and two outcomes.

**Review.** We ran 400 seeds of the new story in `crowded_pipelines.rs`, and pipelines with keys, fences, purges and retypes on real processes whose leaders were killed. No order, key or token was wrong.
Reading found that a relayed or delegated write was not checked for its key hash, which a partition leaves out until it has heard of format 10. Such a block would have been filed where no retry looks. Such a write would have been turned away
by its own shard, and sent again after later ones. The first log now turns both away. No story had noticed when a relayed retry did not fly alone, so one now does. The story of a block that has used up its time no longer made a block wait, and does again.
The simulator had excused any error code, and writes that are never sent by way of the failed shard. It no longer does.
A second review agreed with these changes, and gave the simulator's model the same rule for key hashes.
