# A leader that returned during a held change never got its lapsed votes back

**Status: fixed.**

**Found by** an independent test of upgrades and changes of the cluster.

**How it showed.** With `--forget-after`, a leader returned during a change that was recorded with `--no-wait`. Every shard kept two voters, the status passed, and the loss of one more leader stopped all writes.

**Cause.** A returned leader only took its vote back from an heir, and a lapsed vote has none. The status counted no voters.

**Fix.** A shard with an even number of voters [gives a learner a vote](../../core/model/src/cluster/votes.rs) as soon as one can take it. That needs no turn among the moves, ignores a hold, and comes before any copy that the shard would begin. If a copy is already under way, [the primary](../../core/consensus/src/replication/membership.rs) gives that vote by itself. [The status fails](excuse-loses-every-shard.md) meanwhile.

**Attempts that failed.** None.

**Tests.** `the_steps_end_whichever_leaders_are_away_and_their_votes_come_back_although_a_change_is_held`, `a_lapsed_vote_comes_back_while_another_voters_copy_is_being_built` with the planted defect `lapsed-vote-awaits-copy`, and `returned_leader_gets_no_votes_during_held_change.py`.

**Cost.** One more change of voters for a shard that also needs a copy.
