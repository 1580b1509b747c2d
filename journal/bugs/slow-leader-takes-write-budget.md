# One slow leader held up large writes to the healthy ones

**Status: fixed.** An independent test of [the limit on bytes in flight](large-writes-end-in-unknown.md) found it.

**How it showed.** One of two leaders was starved of CPU while clients put 500 KB on its shards. Puts of 200 KB to the other leader then waited for up to 2.85 s, and 8 of 141 got `OVERLOADED` (`testing/defects/writes/slow_leader_sheds_healthy_shards_writes.py`).

**Cause: the first design failed.** Commit 1b54b9c6 gave a follower one budget for all leaders, and beyond it an equal share for each busy shard. The slow leader's writes both lowered the budget and kept it full, and its many busy shards made the share smaller than one such put.

**Fix.** A follower also counts the bytes in flight to each primary's node. Whatever the others hold, a leader is sent another write while it has less than 1 MiB, unless one of its own writes was slow in the last three seconds.
A whole budget for each leader was not tried: it would multiply what a flood may have in flight, and every replica must take all of that.

**Tests.** The story `large_writes_that_wait_for_one_leader_do_not_hold_up_a_large_write_to_another`, and the planted defect `one-leader-takes-all-bytes`. On four cores of a shared machine, the script then had all 493 puts saved, the slowest in 0.06 s. `large_writes_end_in_unknown.py` had 100 blocks acknowledged, 49 refused and none unknown, and a peak of 418 MiB.

**Cost.** Two atomic additions for each write, which were not timed. A flood may have up to 1 MiB and one write more in flight for each leader, until that leader is slow.

**What is left.** Beside a slow leader, a healthy one gets only about 1 MiB in a round trip. Writes that wait for a slow second shard, or a slow majority, count against their own primary's leader.
