# A large read failed at once, although its region's leader had just come back

**Status: fixed.**

**How it showed.** At 640513e4, seeds 90000633, 90003894 and 100004209 broke promise 7. A `READ` of many objects, in a region that was cut off, got `UNAVAILABLE` long before its deadline.
Seeds 100010042, 100011832, 100012604 and 100016192 showed the same error.

**Cause.** [A deep pipeline's misses fail early](deep-pipeline-fails-in-rounds.md) if no replica may answer, and 32 waiting misses count as a deep pipeline. The follower went by its last heartbeats, which are out of date
for a moment after a leader returns. In the first seed the leader had restarted and been reminded, and its next heartbeat was due. In the second its network had healed, and the follower was still dialling it.

**Fix.** A connection's misses [give up](../../core/follower/src/reads/deep_pipelines.rs) only once they have themselves waited for 1.5 s. Its further misses still fail at once.
To wait for 3.5 s would be too long for the misses that follow a window of refused writes.

**Test.** The story `many_misses_in_a_region_that_is_cut_off_wait_for_a_leader_that_has_just_come_back` stages both cases, and fails without the fix. All seven seeds pass.

**Cost.** Where a region really has no replica, a deep pipeline fails up to 1.5 s later.

**Review.** Nothing was found, by reading and in `wide`, seed 720532. The change decides only when and how a read fails, so it cannot make an answer stale.
