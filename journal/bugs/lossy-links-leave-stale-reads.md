# Reads were up to 50 s stale on lossy links

**Found by** [the measurement of lossy links](../lossy-links.md#worse-links), in which one read was 17 s stale.

**How it showed.** In `lossy_links_leave_stale_reads.py`, with 30% of the packets lost, 23 of 236 answers were over 5 s stale, and up to 10.6 s. With only the first two causes below fixed, the worst was 51 s.

**Causes.**

1. Every gap of 1.5 s in the heartbeats counted as a partition, and its end gave the follower three more seconds to catch up.
2. Heartbeats that were over 2.4 s late, or broken connections, [passed for a partition](starved-leaders-look-like-partition.md), although other packets kept arriving.
3. A fallback can come 2.4 s after the last current stream, and reads were held only 3 s after it. In between, the follower served its own region's replica, however far behind that was. A log showed fallbacks by 17 s and 18 s.
4. A stream that was up to 1.5 s late counted as current when it arrived. This one was only read.

**Fix.** [Only the first heal earns time](../../core/source/src/health.rs), until the follower has caught up. A fallback gets none. A late stream is dated by its heartbeat.

**Tests.** `repeated_gaps_on_a_link_earn_a_stale_follower_no_further_time` catches *each-gap-earns-time*, and `a_follower_that_falls_back_does_not_pass_for_up_to_date` catches *fallback-passes-for-recent*.
With 25%, 30% and 35% lost, the script's stalest answers were 3.1, 3.3 and 3.7 s old.

**Cost.** Those runs refused 136, 79 and 221 of 299 reads. Before the fix, the run at 30% refused 63.
