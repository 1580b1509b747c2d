# A move between very distant regions still fails some blocks

**How it shows.** In the simulator, while homes moved and nothing had failed, 7 of about 1,300 blocks with links got `UNAVAILABLE` or `UNKNOWN` at round trips of 450 ms, and 17 at 500 ms. None failed before the moves.
At 350 ms, one of about 12,000 got `UNKNOWN` while leaders were replaced. Two of its shards had handed over in its time.

**Cause.** Such a block needs six round trips. Each handover in one of its shards adds about three and a half, and a change of voters makes a second one, to begin an era. In the case at 350 ms, no leader gave up a reply, but it came too late.

**Attempts.** [The shorter handover](move-refuses-distant-blocks.md) has removed the only wait that is not a round trip, and its entry lists three more attempts that gained nothing.

**Fix.** [The successor takes writes during its election](../handovers.md), which begins a round trip sooner. That entry has the costs.

**Test.** The story `no_block_fails_while_shards_move_between_regions_that_are_half_a_second_apart`, which was an expected failure.
