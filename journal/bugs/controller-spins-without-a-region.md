# A lost region made the controller commit configs for ever

**Status: fixed.**

**Found by** an independent test of upgrades and changes of the cluster.

**How it showed.** With four regions and two copies, the loss of one region brought ten configs a second. A dead leader elsewhere was never repaired.

**Cause.** A layout ranks a region's copies as the present group does, and passing a vote put the absent voter last. So two absent copies changed places in every target. A moving shard is always redirected, which forgets its arrival, so those shards filled every turn.

**Fix.** [The learners keep the layout's order](../../core/model/src/cluster/votes.rs), whoever loses a vote and why.

**Attempts that failed.** The first fix restored the order only after votes had been passed. The new test then found the same spin at its fourth seed, with three copies and votes that lapse.

**Tests.** `the_steps_end_whichever_leaders_are_away_and_their_votes_come_back_although_a_change_is_held` draws 300 clusters of three to six regions, and absences. It passed 4,000 once. The story is `a_leader_is_repaired_beside_a_lost_region_and_the_config_then_rests`, and the script is `lost_region_makes_controller_spin.py`.

**Cost.** None.
