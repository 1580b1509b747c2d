# A follower served stale data although a recovering replica had shown it a newer position

**How it showed.** Reads were stale for 7 s after every fault had healed, while the replicas that had the write were restarting and could not answer yet.

**The cause.** Reads were held only if a *current* replica was ahead. A recovering one did not count, so the follower behaved as if its region were cut off.

**The fix.** [Reads are held](../../core/source/src/health.rs) if any replica is ahead and another region answers. A stream that is opened on demand, and is not current, gets no time to catch up, since nothing bounds its age.

**The tests.** The story `a_follower_that_hears_of_a_newer_replica_which_may_not_answer_refuses_until_it_is_cut_off`, a unit test of the rule, and `stale_long_after_a_heal.py`.

**The cost.** A region that reaches another region, and knows of a newer replica that may not answer, refuses that shard with `OVERLOADED` until the replica may. Before, it served older data.
A replica that lost its commit index in a power cut may report an older position than its log holds, and then shows the follower nothing. [Another rule covers that](stale-after-voter-loses-commit-index.md).

**The refusal that it caused.** The simulator also demands promise 7 of two regions that are cut off together. If one of them has such a replica, the other refused, and seed 4762 failed for that reason. [That is fixed](two-cut-regions-refuse.md).
The follower hears the same as after a heal with a voter that is still opening, where promise 4 forbids the stale answer, so its own copy cannot satisfy both.

**Review.** A reviewer staged both executions on real processes. In each, region c has missed a write, a has restarted with the write but may not answer, and b is silent.

| Script | Why b is silent | What is demanded of c |
|---|---|---|
| `stale_beside_an_unproven_replica.py` | Every fault has healed, and b is opening its store. | Not the old value (promise 4) |
| `two_cut_regions_refuse_reads.py` | a and c are cut off from b together. | An answer (promise 7) |

The reviewer then held reads only if every replica had answered. Seed 4762 passed, but the first script got the stale value, as it does from the last release. A wrong answer is worse than a refusal, so the fix stayed.
`stale_long_after_a_heal.py` no longer depends on this fix, because a's follower survives there and vouches for a's replica.
