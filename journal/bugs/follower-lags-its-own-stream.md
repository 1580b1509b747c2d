# A follower that lagged its own stream served stale hits

**How it showed.** With no fault, one thread got changes faster than it could apply them. The other threads answered hits that were over 8 s old, and some answers took 6 s.

**The cause.** Only a replica other than the source could hold the reads, so a late stream was treated as a network partition. The thread also applied its whole queue of 8 MiB in one step, in which it read no clock and ended no command.

**The fix.** A stream that says that it is current, while its heartbeats are late, shows a backlog, and holds the reads. A partition applies its queue [in slices of 50 ms](../../server/node/src/follower/partitions.rs).

**The tests.** `a_follower_that_lags_its_own_current_source_holds_its_reads_until_it_has_caught_up`, `a_backlog_is_taken_in_slices_and_keeps_its_place_before_later_inputs`, and `lagging_follower_serves_stale_hits.py`, which now allows no slack.

**The cost.** Such a follower answers `OVERLOADED` for the partition's shards. Each input costs one reading of the clock.

**Review.** A reviewer limited a follower to 3% of a core, while links in its cached lists were replaced as fast as possible. It refused 50 of 70 reads of counts, and no answer was over 2.8 s stale.
