# The simulator's model executed a block that a closed shard refuses

**Status: fixed**, in the simulator. The server was right.

Seed 460004243 broke `OneOrder`: after entry 287, shard 3 was one version behind the model.

1. A block of several shards had been delegated to shard 3. Its retry was relayed there through shard 0's outbox.
2. Entry 285 closed shard 3 for a bulk load. A shard in that phase still takes deliveries, so that the outboxes drain.
3. Entry 287 delivered the block. The store refused it, since a closed shard begins no write of several shards (`admit_multi_shard_write`).
4. The model knew only of the commands that a load refuses whole. It executed the block, whose write on shard 3 took a version.

The refusal depends on replicated state alone, so the replicas agree. It changes no item and saves no key. The follower sends such a block alone, and holds it for another attempt, so no later write overtakes it.

The model now has the rule, worked out from its own copy of the load's phase. It demands the refusal, and does not merely allow it.

The story `a_block_that_is_delegated_to_a_closed_shard_changes_nothing_and_can_be_retried` reaches this state, both with and without a first attempt that took effect.
It fails with the old model. It also fails if the store's rule is deleted, which was tried by hand; there is no planted defect for that.

The store can refuse a relayed write for two more reasons that the model lacks. No run reaches either, and one that did would fail:

- A pause takes the same branch as a closed shard. The simulator sends no pauses.
- A `ONCE` key may lack its hash, but only from a follower in a format before 10, which relays nothing.
