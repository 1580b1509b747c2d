# The simulator's leaders did not tell an unknown follower of a loss

**Status: the simulator was wrong, and has been corrected.** The server and the checks are unchanged.

**How it showed.** At cf3a40f2, damage seed 161016129 broke promise 9: a follower answered a read of a lost shard from a learner.

**Cause.** The follower had been added during a partition, and reached both sides. Only the leaders on one side knew of the loss, and the config that names the follower had not reached them.
A real leader [tells such a visitor](../../server/node/src/net/mesh/visitors.rs) which shards are lost. The simulator has its own transport, which lacked that rule.

**Fix.** [The simulated transport](../../testing/sim/src/world/transport.rs) sends the same notice, made by the same function.

**Test.** The story `a_new_follower_refuses_a_lost_shard_although_only_leaders_that_do_not_know_it_have_the_evidence`, which failed without the notice. It covers the notice and the follower's reaction, but not the server's code that sends it.
