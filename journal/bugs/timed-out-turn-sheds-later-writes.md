# A write that timed out made the follower shed later writes to healthy shards

**Status: fixed.** No release had it.

**How it showed.** In damage seed 141002329, a link got `OVERLOADED` after waiting 3.56 s of its 4.2, although it needed milliseconds. Seed 151007832 was alike.

**Cause.** A block for a damaged shard ended in `UNKNOWN` after 4.2 s. A second block waited for it, a third for the second, and the link for the third. The follower took those 4.2 s for [the pace of the connection's writes](chain-shed-early.md),
and so demanded 1.4 s for each of them, although the third block and the link were on healthy shards.

**Fix.** A turn that ends in `UNKNOWN`, `UNAVAILABLE` or `OVERLOADED` [counts only](../../core/follower/src/session/block_order/mod.rs) for the writes that have waited for it directly.

**Tests.** `a_turn_that_was_given_up_counts_only_for_the_writes_that_waited_for_it` failed without the fix. Both seeds are in `damage_seeds_that_once_failed_pass`.

**Cost.** A write further behind is now sent with as little as 0.3 s left. If its own shard has failed too, it can end in `UNKNOWN` where it was refused.

**Undone.** The simulator's check had been changed to allow the 1.4 s to every write in such a queue. A review restored it: `OVERLOADED` means too much load, and the protocol refuses only a write that could not finish, so the check was right.

**What remains.** A turn that is slow and succeeds still counts for the next two, since a failover and a slow disk look alike. That is [a known issue](slow-turn-sheds-writes-that-could-finish.md).

**Review.** The change affects only whether a released write is sent or refused, and not when it is released. On real processes, eight connections pipelined overlapping blocks and single writes while leaders were paused six times, for 3.5 to 9 s.
None of 6,025 acknowledged writes was out of order, and the slowest of 11,797 replies took 4.55 s. The unit test failed without the fix.
