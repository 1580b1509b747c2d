# A recovery made a block on one shard without its new object

- **Symptom.** After [an undecided block](undecided-block-misleads-recovery.md) that took an id, a later block's `OBJ.PUT` was made and its `OBJ.ADD` was not.
- **Cause.** The unknown id refused only the write that needed it.
- **Fix.** Such a block is undecided as a whole, if it is all on one shard.
- **Test.** `a_block_on_one_shard_is_not_made_without_its_new_object`, which failed without the fix.
- **Cost.** Its other writes are lost with it. A block on several shards still loses only its new objects on this one, because the other shards may have made their parts.
