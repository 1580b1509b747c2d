# A drain gave its shards to a region whose disks were full

**Found by** an independent test of an operator's work. With `survive = "node"`, the shards then took only deletes, although a third region had room.

**Cause.** The nearest active region always stood in for a drained one, even if it was full or dead.

**Fix.** A region with too few present leaders that have room is passed over, unless the shard is there already, or no other will do. An explicit `liana reconfigure home` is still obeyed.

**Test.** The story `a_drain_passes_over_the_nearest_region_if_that_is_full_or_dead` fails without the fix.

**Cost.** If the nearest region recovers during the drain, the shards move once more.
