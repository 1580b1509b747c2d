# A fork that a learner has followed stops the present voters if that learner has restarted

**Status: fixed.** A fork now stops the shard [if it has a write](../two-branches.md#forks), whoever holds it. The test is `outdated_configs::a_learner_that_has_followed_a_fork_and_restarted_does_not_stop_the_present_voters`.

**How it shows.** Former voters fork while they are cut off, and their learner follows them. They are stopped, and the learner returns alone. The present voters refuse until `liana recover`, although they have lost nothing.

**Cause.** It is the cost of [the fix for a witness that had been down](loss-passes-for-fork.md). A learner calls its copy a fork only if it has seen the branch commit in the last 10 s, and [only if that copy is not damaged](damaged-learner-passes-for-fork.md).

**Not tried.** The config could record which learners took part in the move, and those could be excused. One that was down throughout cannot tell the fork from a loss.
