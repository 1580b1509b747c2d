# Two leaders that stopped together handed nothing over

**How it showed.** Both leaders of a region with two copies got SIGTERM. Half of that region's writes failed for 4.6 s, which is longer than after a SIGKILL (`leaders_that_stop_together_stall_writes`).

**Cause.** Each primary chose the voter of the best rank, which was the other leader. A stopping node ignores the order to campaign, so the primary repeated it until the grace period ended, and refused writes meanwhile.

**Fix.** [A stopping primary](../../core/consensus/src/election/handover.rs) turns to the next voter if its successor has not campaigned within 0.3 s and a round trip. That needs no new message, so it works in every format.

**Test.** The story `a_stopping_primary_passes_over_a_successor_that_is_stopping_too`.

**Cost.** Writes wait that long for each voter that is stopping too.

**Review.** The story fails if the primary never gives up on its successor. A voter that was merely slow is passed over too, which costs nothing if another takes over, and an election at worst.
