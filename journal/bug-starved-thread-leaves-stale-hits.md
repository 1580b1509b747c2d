# A follower's thread that got no CPU left its cache serving stale hits

**How it showed.** On cores that it shared with three other clusters, `lagging_follower_serves_stale_hits.py` once got an answer that was 7.1 s stale. No log was kept, so that this is the cause of that run is an inference.
`starved_thread_leaves_stale_hits.py` stops one thread of a follower, and 20 of its 120 answers were then over 5 s stale.

**Cause.** Only a partition's own thread notices that it is behind, while every thread serves its hits. A hold on reads also ends by itself after 2.4 s without news, since a region that is cut off must answer.
So a thread that did not run looked like a network partition, both to the others and, when it ran again, to itself.

**Fix.** No thread serves a hit from a partition that has not ticked for 1.5 s. A partition that runs again after such a stall assumes that it is behind, until it has had the usual 2.4 s to find out.

**Test.** The story `a_follower_that_has_not_run_for_seconds_serves_no_hit_until_it_has_caught_up` fails without either half of the fix. The script holds.

**Cost.** A hit reads one more word. Reads of a stalled partition wait for its thread, as its misses always have. After a pause of 3 s or more, a follower that is cut off delays its reads by up to 2.4 s.
