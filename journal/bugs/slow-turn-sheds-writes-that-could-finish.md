# One slow turn makes the follower shed writes that could have finished

**Status: open.** The test is `pipelines::writes_that_could_finish_are_not_shed_because_one_earlier_turn_was_slow`.

**How it shows.** In seed 170008049, shards were moving and nothing had failed. A block with `ONCE` met a handover, and took 1.6 s. Its retry waited behind it on the same connection, and then met the shard's second handover while it asked for its placement.
It got `OVERLOADED` after 2.8 s of its 4.2, although the rest of the first attempt had taken 0.8 s. In the story, one turn of a long chain is delayed by 0.9 s, and the next write is shed after 3.2 s.

**Cause.** A write that has waited [needs](../../core/follower/src/session/block_order/pace.rs) one and a half times what the last two turns took beyond their round trips, up to 1.4 s. The follower cannot tell whether a turn was slow for a reason that has passed.
This is what remained of [the bug with a turn that timed out](timed-out-turn-sheds-later-writes.md). The refused write is not made.

**Attempts.** None. The simulator's check is right, and is unchanged, so that seed still fails.

**Left to try.** A turn during which one of its shards changed its primary could count only for its round trips. To count the faster of the last two turns instead would leave writes `UNKNOWN` when a disk has just become slow.
