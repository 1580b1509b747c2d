# A recovered shard made half of its share of a block, and the block was not listed

**Status: fixed** from format 14 on. It changes what replicas decide, so format 13 keeps it.

**Who found it.** An independent test of where mechanisms cross, by reading.

**How it showed.** In a test of the state machine, a shard has two pieces of a block: a put, and a link's inverse. It is recovered from a copy that has only the second. The late commit makes the inverse without the put. `liana recover` would take the block for one that has arrived.

**Cause.** A commit applied whatever pieces the shard had.

**Fix.** The roles say which shards order writes. Such a shard that lacks its own piece makes nothing, and releases its locks. The block is then lost there, and is listed. A shard that lacks only inverses goes on, since the repair completes those.

**Failed attempt.** We first demanded every piece, by the version at which the commit says that the last was granted. That threw away writes which the copy had kept, for the lack of an inverse that the repair would have made.

**Not chosen.** A recovery could drop the held pieces of an attempt that has a waiting one. That needs no format, but misses a piece that the copy never had.

**Test.** `a_recovered_shard_that_has_lost_its_writes_of_a_block_makes_none_of_its_share`. It was not shown on real processes.

**Cost.** One lookup at each commit.
