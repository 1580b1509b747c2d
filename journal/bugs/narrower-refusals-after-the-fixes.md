# Three refusals that the fixes for floods and for the proxy's memory have left

**They are open.** Nothing is lost. No fix has been tried, and the causes come from reading.

**Found by** an independent test of those fixes. We kept the fixes, since each old bug refused more, or exceeded the memory.

| How it showed | Cause | Expected failure |
|---|---|---|
| While 250 clients contended for one object, up to 10 of 54 unrelated isolated blocks between the same two shards got `OVERLOADED`. 1d5d46e6 refused none, and nor did 100 clients. | [The window of a pair of shards](waiting-writes-hold-back-their-shard.md) has no barrier, so it takes a wait for a lock for a queue. | `hot_blocks_hold_back_other_blocks.py` |
| After a leader's pause of 2 s, 8 of 120 pipelined atomic reads of 4 MB through a proxy got `OVERLOADED`. Before the proxy had a budget, 94 did. | [Each overdue ticket quarters the guessed size](large-tickets-hold-up-pipeline.md), and small tickets count for nothing. | `short_pause_lets_large_reads_loose.py` |
| With `--memory 40MiB` and a slow reader, a trickle of plans of 300 ids kept one of 19,000 from ever having a turn. 1d5d46e6 answered it. | [Wide rounds](stuck-round-keeps-turn.md) have no queue. | `widest_plan_starves.py` |
