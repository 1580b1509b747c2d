# Two kinds of change kept a dead leader from being replaced

**Found by** the first 200 seeds of [`liana-sim --fleet`](../../testing/sim/src/scenario/lasting_faults.rs). It makes one change in five regions with two copies, strikes leaders at its steps, and then checks each shard's own members, and not its target.

## A vote for a lost region

**How it showed.** A region was lost, and the cluster went from two copies to one. Shards that had no voter there never moved. They kept their turns, so no other move began, and a leader that died later kept its votes for good.

**Cause.** With one copy in each of five regions, each region votes. A primary promoted only replicas that had caught up, so it waited for the lost region, also when the target had since replaced a dead voter.

**Fix.** [A leader that is away may become a voter](../../core/consensus/src/replication/membership.rs), if the group can then survive a further failure, and as many as before if that leader lacks the shard.
The first version also let a group go on that could survive none before. An independent test then had an empty leader become one of three voters, and a restart of seconds give a lost region its vote for good: `empty_absent_voter.py` and `short_pause_gives_vote_to_lost_region.py`.
The model of moves has always let lagging replicas join, so safety did not rest on the wait.

We did not let the target fall back to three voters. The config cannot tell whether a moving shard's absent voter has its vote yet, and three voters survive fewer old disks.

**Test.** `a_change_that_gives_a_vote_to_a_lost_region_holds_up_no_repair`, with the planted defect *move-awaits-absent-voter*.

**Cost.** Such a shard goes from surviving two further failures to one while the region is still lost, as the change asks. A move that would leave it none still waits. So [a move that copies nothing takes no repair's turn](../../core/model/src/cluster/steps.rs), which `moves_that_copy_nothing_and_never_end_hold_up_no_repair` tests.

**Not repaired.** In seed 231 a cluster began to survive only a node, and a shard's home region was lost before its voters had gathered there. The shard keeps serving from the other regions, and nothing replaces its voters until the home returns or is changed.
At its target it would have stopped, so the check leaves such a shard out.

## A held change of `survive`

**How it showed.** While such a change was held, a dead leader's votes passed to nobody. Its shards got no new copy either, if the change needed every leader of its region.

**Cause.** An heir had to give the voters the form of the new setting, which no single exchange can. And a move counted as a repair only if it dropped the dead leader.

**Fix.** [An heir may also keep the voters' present form](../../core/model/src/cluster/votes.rs), and [a new copy beside an overdue leader is a repair](../../core/model/src/cluster/steps.rs).

**Test.** `a_held_change_of_what_is_survived_keeps_no_shard_from_its_votes_and_copies`.

**Cost.** Such a repair makes the held change for its shard, as other repairs do.
