# One slow turn made the follower shed writes that could have finished

**It is fixed.** The simulator found it.

**How it shows.** In seed 170008049, shards were moving and nothing had failed. A block with `ONCE` met a handover, and took 1.6 s. Its retry waited behind it on the same connection, and then met the shard's second handover while it asked for its placement.
It got `OVERLOADED` after 2.8 s of its 4.2, although the rest of the first attempt had taken 0.8 s. In the story, one turn of a long chain is delayed by 0.9 s, and the next write is shed after 3.2 s.

**Cause.** A write that had waited needed one and a half times what the slower of the last two turns took beyond its round trips, up to 1.4 s. The same estimate ended its wait for a new primary, so a write behind one slow block did not outlast a failover.

**Fix.** Slowness [counts only once it has recurred](../../core/follower/src/session/block_order/pace.rs), in two of the last four turns that succeeded. It decides only whether a write is released. After that, the write waits for its shard for as long as its round trips fit.

**Tests.** The stories `writes_that_could_finish_are_not_shed_because_one_earlier_turn_was_slow` and `a_write_that_has_waited_for_a_block_on_slow_disks_still_outlasts_an_ordinary_failover`, which failed without the fix.

**Cost.** When disks have only just become slow, one more late write is sent, and can end in `UNKNOWN` where it was refused.
