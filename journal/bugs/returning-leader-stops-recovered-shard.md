# A returning leader's config made a recovered shard lost

**It is fixed in format 14.** The wrong recommendation is fixed in every format.

**Found by** an independent test of the operator's tools.

**How it showed.** After `liana recover --restored --all --ignore-unreachable`, the absent leader returned with a later config, in which a shard had moved. That shard became lost until a second recovery, although its recovered voters were intact.
If the leader had a copy from after the move, the shard was reported as diverged, and `liana recover` recommended that copy. To follow it would have lost every write since the first recovery.

**Cause.** A config that is [carried over](../config-lineage.md) keeps its moves, because only the catalog may have gone back in time. No config said which shards had been recovered too, so their empty successors became the voters.
The copy was in a later era than the recovered history, so the ranking took that history for one among former voters, and chose by the count of changes.

**Fix.** The controller [records each recovered history in the config](../../core/model/src/cluster/recovered_shards.rs), with the leaders that it could not hear. A config that is carried over takes the place of each shard of which it lacks the record.
It keeps its own if the unheard leaders were most of its voters. They may have gone on, so both sides still stop for the operator.
[The ranking](../../tools/admin/src/recover/ranking.rs) puts a history last if the latest recovery gave it up, it has had no entry since, and most of its voters have nothing of it.

**What failed.** The record alone passed the story and not the script, which starts the leader as soon as the command ends. A new controller waits 2.5 s for silent leaders. So `liana recover` now waits for the record if a leader is absent.
We did not build a rule by which the returning leader drops the moves of shards that it does not hold. Two leaders would then give different configs one version.

**Tests.** `a_config_that_is_carried_over_leaves_a_recovered_shard_where_it_is`, with the planted defect *lost-move-outlives-recovery*; `a_history_that_was_given_up_is_recommended_only_if_it_may_have_gone_on`; and `operate/returning_leader_stops_recovered_shard.py`.

**Cost.** One more config after a recovery, about 25 bytes in it for each recovered shard, and up to about three seconds of `liana recover` beside an absent leader.

**What is left.** A leader that returns before the record, as it may after `--no-wait`, still makes a second recovery necessary. That loses nothing, if it follows the recommendation.

An independent test of the fix found that it misses a lost `liana reconfigure remove`, probably since the recovered shards' placements then name a removed node. `returning_leader_with_lost_removal_stops_shards.py` is an expected failure, and no fix has been tried.
It also found that `liana recover` keeps waiting if a leader's return has made its shards lost again.
