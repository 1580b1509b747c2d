# A follower's thread that got no CPU left its cache serving stale hits

**Fixed**, in two steps. The first covered a partition's own thread, and [the second](#the-second-fix) covers the whole path from the socket.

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
- *A partition could tick, and yet hear nothing.* Only the first worker reads from the leaders. With that thread stopped, 35 of 60 answers were over 5 s stale (`starved_network_thread_leaves_stale_hits.py`).
  That worker also stops reading while any partition has 8 MiB of input. With another thread stopped under large writes, 45 of 60 answers were as stale (`full_partition_leaves_stale_hits.py`).
- *The first heartbeat after a stall counted as the heal of a network partition*, which lifted the hold for 3 s, although the stream had not caught up.
- *No deadlock, by reading.* The server calls `submit` and `tick` only right after the step that applies inputs, which withdraws the view too, and no caller holds a `NodeView` then.
- *No missed ticks.* A worker never sleeps past its next tick. A follower that was idle and cut off for 4 s answered 200 reads in 9 ms.

## The second fix

**Silence counts as a network partition only if the follower has listened.** On each tick the network worker works out the time through which it has read every connection, and queues that time for each partition as a *mark*, behind the messages.
A partition whose newest mark is 1.5 s old is [in a stall](../../core/follower/src/partition/stalls.rs), whether the messages wait in a socket or in its own queue. Until it has listened for 2.4 s after that:

- it holds the reads of every shard that has had no current stream for 3 s;
- a heartbeat does not count as a heal;
- a delay of 0.4 s counts as a further stall. A thread that runs once a second finishes no handshake, and would otherwise take that for a partition.

| Option | Why not |
|---|---|
| One shared time, at which the worker last read | It misses a backlog in the partition's own queue, and a worker that reads a little now and then. |
| Counting a connection as read only when its socket is empty | A flood of misses may never let it empty, and a region that is cut off would then hold its reads. A heartbeat shows how far it has been read. |

**Tests.** In `stale_followers.rs`, the stories `a_follower_that_reads_nothing_from_the_leaders_does_not_take_that_for_a_network_partition`, `the_first_heartbeat_after_a_stall_does_not_lift_the_hold_on_reads` and
`a_follower_that_is_too_starved_to_finish_a_handshake_serves_no_stale_hit` each fail without their part of the fix. The simulator does not run the server's sockets, so the two scripts cover those. Each held in three runs of three.

**Cost.** One more input for each partition on each tick, which does not withdraw its view. A follower that is both cut off and that short of CPU refuses reads.

**Review of the second fix.** A thread that was never 1.5 s late [still left stale hits](slow-thread-finishes-no-handshake.md).
A follower that was cut off, flooded with misses by 16 connections and paused for 1.7 s refused none of 766,600 items, so a stall under load ends. `Mesh::read_through` now has [tests on a real socket](../../server/node/src/net/mesh/tests.rs).
