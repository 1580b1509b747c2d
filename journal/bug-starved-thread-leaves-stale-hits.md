# A follower's thread that got no CPU left its cache serving stale hits

**Partly fixed.** A partition whose own thread does not run serves no hit. The partitions still serve stale hits if the follower stops reading from the leaders, as the review found.

**How it showed.** On cores that it shared with three other clusters, `lagging_follower_serves_stale_hits.py` once got an answer that was 7.1 s stale. No log was kept, so that this is the cause of that run is an inference.
`starved_thread_leaves_stale_hits.py` stops one thread of a follower, and 20 of its 120 answers were then over 5 s stale.

**Cause.** Only a partition's own thread notices that it is behind, while every thread serves its hits. A hold on reads also ends by itself after 2.4 s without news, since a region that is cut off must answer.
So a thread that did not run looked like a network partition, both to the others and, when it ran again, to itself.

**Fix.** No thread serves a hit from a partition that has not ticked for 1.5 s. A partition that runs again after such a stall assumes that it is behind, until it has had the usual 2.4 s to find out.

**Test.** The story `a_follower_that_has_not_run_for_seconds_serves_no_hit_until_it_has_caught_up` fails without either half of the fix. The script holds.

**Cost.** A hit reads one more word. Reads of a stalled partition wait for its thread, as its misses always have. After a pause of 1.5 s or more, a follower that is cut off delays its reads by up to 2.4 s.

**Review.** It found one bug that the fix had caused, and one that it leaves.

- *Fixed: the hold broke promise 7.* A follower that was cut off and then paused for 2 s refused all 200 reads of a pipeline with `OVERLOADED`, because it took the hold for one that does not end.
  They now wait for it, 2.3 s in that run. The story `a_follower_that_is_paused_while_cut_off_still_answers_a_deep_pipeline` fails without the correction, as does `pause_in_cut_region_refuses_deep_pipeline.py`.
- *Open: a partition can tick, and yet hear nothing.* Only the first worker reads from the leaders. With that thread stopped, 35 of 60 answers were over 5 s stale (`starved_network_thread_leaves_stale_hits.py`).
  That worker also stops reading while any partition has 8 MiB of input. With another thread stopped under large writes, 45 of 60 answers were as stale. No fix has been tried.
  The worker could publish when it last read its connections, and a partition could count as unattended while that is 1.5 s ago.
- *By reading only.* The first heartbeat after a stall counts as the heal of a network partition, which lifts the hold for 3 s. If it comes from another replica than the one whose stream has a backlog, stale hits may pass until that is applied.
- *No deadlock, by reading.* The server calls `submit` and `tick` only right after the step that applies inputs, which withdraws the view too, and no caller holds a `NodeView` then.
- *No missed ticks.* A worker never sleeps past its next tick. A follower that was idle and cut off for 4 s answered 200 reads in 9 ms.
