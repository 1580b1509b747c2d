# A wide `READ ... ATOMIC` lacked the write that preceded it on its connection

**Status: fixed.**

**Found by** an independent test of the clients and the proxy.

**How it showed.** With no fault, 63 of 686 atomic reads of 1,000 cached objects lacked a write that was pipelined just before them.

**Cause.** Such a read runs as a plan. A plan decided once, in its first turn, that it must wait for its connection's writes. A turn ends after any batch of 64 items if the thread's time slice is over, and the next turn took its items from the cache. Reads, plans, scans and the feed each had a copy of this rule.

**Fix.** [The gate keeps what a connection has written and seen](../../core/follower/src/gate/past.rs), and all four ask it. A plan asks before each batch, by its place among the replies, so it waits for no later write. Its blocked reads keep that place in the queue too.

**Test.** `no_turn_of_a_wide_atomic_read_overtakes_an_earlier_write_or_waits_for_a_later_one`, and `promises/wide_atomic_read_misses_own_write.py`. The planted defect is *later-turn-overtakes-writes*.

**Cost.** A look at an empty set for each 64 items of a plan, and a binary search for each read that is blocked.
