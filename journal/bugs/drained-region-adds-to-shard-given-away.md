# A drained region's new objects went to a key shard that it had given away

**How it showed.** `liana reconfigure home` gave one of a region's two key shards to another region, and the region was then drained. After `undrain`, 30 of the 40 objects that its clients had added meanwhile were homed in the other region.

**Cause.** A drained region is home to no shard, so its adds [went to any of its key shards](add-through-region-without-shards.md), as if all of those would return.

**Fix.** An add whose key shard will not return goes to a shard that will. With `ONCE`, that is an ordinary [placement](keyed-add-homed-elsewhere.md), and so holds from format 10 on.

**Test.** `a_drained_regions_new_objects_avoid_a_key_shard_that_will_not_return`.

**Cost.** Such an add looks through the list of shards, and with `ONCE` takes one more round trip.

**Review.** The fix holds, but its neighbours did not.

**Found later.**

- [A region refused adds as its drain ended](undrain-refuses-adds.md)
- [A drained region to which no shard would return took adds](drained-region-without-shards-takes-adds.md)
- [A region that stood in for a drained one lost its own new objects to that region](stand-in-adds-to-shards-that-leave.md)
- [A refused add that is retried follows its shard to another region](refused-add-keeps-its-placement.md)
