# Through a proxy, an atomic read waited for shards that were not behind

**Status: fixed.**

**Who found it.** A review of the design, by reading. We showed it on a relay with scripted followers, and not on real processes.

**The cause.** If one answer was below its slot's floor, the next attempt carried that floor as `UPTO`, which binds every shard of the read. An idle shard can meet it only with a barrier, which may cross regions, and fails without a majority.

**The fix.** The proxy first reads one object of the lagging slot with that `UPTO`, and then sends the read to the same follower without it. After three such attempts, or if that object is refused, the read carries the floor as before.

**Tests.** `an_atomic_read_that_lags_demands_nothing_of_the_shards_that_do_not`, and `an_atomic_read_carries_the_floor_itself_if_its_follower_cannot_catch_up`.

**The cost.** One more round trip within the region, for an attempt that lags.
