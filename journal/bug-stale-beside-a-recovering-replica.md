# A follower served stale data although a recovering replica had shown it a newer position

**How it showed.** Reads were stale for 7 s after every fault had healed, while the replicas that had the write were restarting and could not answer yet.

**The cause.** Reads were held only if a *current* replica was ahead. A recovering one did not count, so the follower behaved as if its region were cut off.

**The fix.** [Reads are held](../core/follower/src/source/health.rs) if any replica is ahead and another region answers. A stream that is opened on demand, and is not current, gets no time to catch up, since nothing bounds its age.

**The tests.** The story `a_follower_that_hears_of_a_newer_replica_which_may_not_answer_refuses_until_it_is_cut_off`, a unit test of the rule, and `stale_long_after_a_heal.py`.

**The cost.** A region that reaches another region, and knows of a newer replica that may not answer, refuses that shard with `OVERLOADED` until the replica may. Before, it served older data.
A replica that lost its commit index in a power cut may report an older position than its log holds, and then shows the follower nothing.

**What is left.** The simulator also demands promise 7 of two regions that are cut off together. If one of them has such a replica, the other now refuses, and seed 4762 fails for that reason.
The follower hears the same as after a heal with a voter that is still opening, where promise 4 forbids the stale answer, so it cannot satisfy both. The check is unchanged, and needs a review.
