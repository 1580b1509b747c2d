# A moving shard with an intact voter was called lost

**How it showed.** A shard's only voter was out of reach while the shard moved to an empty leader. `liana status` advised a recovery, which replaced the shard with an empty one
(`moving_shard_falsely_reported_lost`, damage seed 72006563).

**Cause.** An empty replica demanded an intact majority of the former holders, although some of those are learners.

**Fix.** An empty replica calls a moving shard lost only if no holder may be intact. An intact holder knows the voters, and reports a real loss itself.

**Test.** `a_moving_shard_is_not_called_lost_while_its_intact_voter_is_out_of_reach`.

**Cost.** If such a holder is gone for good, it must be started with an empty folder before the shard can be recovered, as `liana recover` says. No format changes.

**Review.** An independent reviewer wiped four sets of the holders in the middle of a move. The shard was called lost exactly when its voter was among them (`a_moving_shard_is_called_lost_only_if_its_voter_is_among_the_wiped`).
