# A miss that had waited through a fault was told that its leader was too busy

**How it showed.** In `misses_that_outlast_a_fault_say_overloaded.py`, 56 of 1,492 misses in an idle cluster got `OVERLOADED`. A client that believes it stops hedging.

**The cause.** A read that expired after it had been sent was taken for shed, even if it had spent nearly all of its time waiting for a stream.

**The fix.** [The leader is blamed](../../core/follower/src/reads/request.rs) only if its stream has been open for over half of a read's time. Otherwise the read gets `UNAVAILABLE`.

**The test.** The story `a_miss_whose_deadline_comes_just_after_a_fault_is_not_told_of_a_load`, which failed without the fix.

**The cost.** For 2.3 s after a stream opens, reads that time out on a leader that really is busy get `UNAVAILABLE` too.
