# Two refusals that the fixes for the proxy's memory have left

**They are open.** Nothing is lost. No fix has been tried, and the causes come from reading.

**Found by** an independent test of those fixes. We kept the fixes, since each old bug refused more, or exceeded the memory.

| How it showed | Cause | Expected failure |
|---|---|---|
| After a leader's pause of 2 s, 8 of 120 pipelined atomic reads of 4 MB through a proxy got `OVERLOADED`. Before the proxy had a budget, 94 did. | [Each overdue ticket quarters the guessed size](large-tickets-hold-up-pipeline.md), and small tickets count for nothing. | `short_pause_lets_large_reads_loose.py` |
| With `--memory 40MiB` and a slow reader, a trickle of plans of 300 ids kept one of 19,000 from ever having a turn. 1d5d46e6 answered it. | [Wide rounds](stuck-round-keeps-turn.md) have no queue. | `widest_plan_starves.py` |
