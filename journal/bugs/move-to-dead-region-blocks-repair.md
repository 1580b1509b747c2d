# A shard that was moving to a dead region was not repaired

An independent test of an operator's work found it.

**How it showed.** With `survive = "node"`, a shard was moving to a region that went down. `liana reconfigure home` could not call it back, and a dead voter was not replaced, although the shard took writes.

**Cause.** The config names only a move's target. Its voters were away, so the shard passed for one without a majority, and got no other target.

**Fix.** [A move home is an operator's](drain-of-dead-region-says-done.md), so the shard can be called back, and is then repaired. That costs nothing. The story `a_move_to_a_dead_region_can_be_called_back` fails without it.

**Without an operator.** The planner now [suspends](../../core/model/src/cluster/suspended_moves.rs) a move to another region if most of its voters would be away. The shard stays in the region that it was leaving, and is repaired there.
That follows from the config alone, so nothing new is stored, and the move begins again when the leaders are back. It still counts as wanted, so `liana reconfigure` goes on waiting. A moving shard whose primary reports a majority may always be given a target with live voters.

**Tests.** `a_shard_that_is_moving_to_a_dead_region_is_repaired_without_an_operator`, which was an expected failure, and `a_move_that_was_suspended_for_a_dead_region_is_made_when_that_returns`.

**Cost.** What had been copied to the dead region is copied again.
