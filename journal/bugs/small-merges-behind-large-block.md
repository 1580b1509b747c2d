# Merges into small objects were shed behind large blocks

**Who found it.** An independent test of the write path.

**How it showed.** A connection pipelined 50 rounds of a block that puts 100 objects of 200 bytes, and a merge into two of them, on two shards. With no fault, over 80 of the 150 writes got `OVERLOADED`.

**Cause.** A merge is [relayed](merges-on-two-shards-are-shed.md) only if its object is known to be under 15 KiB. `BlockOrder::object_bytes` took the size of the whole block for that of each object in it, so these merges took turns.

**Fix.** An unanswered write keeps a size for each of its objects. Only the choice of chains reads the sizes. [The rule that keeps the order](../dependent-writes.md#the-design) does not, and is unchanged.

**Test.** The story `merges_into_small_objects_follow_large_blocks`, which failed without the fix. The case above also passes on real processes.

**Cost.** An unanswered block takes 16 more bytes for each object. These merges now have the costs of any relayed merge: one more commit, and `OVERLOADED` if their entry has already rewritten 16 MiB.
