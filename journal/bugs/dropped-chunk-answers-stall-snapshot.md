# A snapshot stalls for ten seconds if its receiver was briefly unheard

**Status: fixed.** The test is `stale_followers::a_restarted_shard_resumes_soon_after_a_snapshots_receiver_was_briefly_unheard`.

**How it shows.** In seed 171017350, every leader restarted, one with an old disk, and the network lost packets for a second. One shard still got `UNAVAILABLE` 9.6 s after the heal, although it had a primary.
In the story, the cluster is healthy again about 11 s after the delay began. Nothing is lost.
Damage seed 173005136 stalled the catalog's shard in the same way, after a silence of only 0.7 s.

**Cause.** The primary did not hear the voter with the old disk for longer than `UNHEARD_AFTER`, which is 0.7 s, and was told of a later sighting of it. Its [fence](../../core/leader/src/workers/fence/mod.rs) then drops that voter's messages until it has confirmed the sighting, although the connection stays up.
Among them were its answers to the snapshot's chunks, and its acknowledgment of the snapshot. Neither is repeated, and Raft sends no entries to a peer that awaits a snapshot, so nothing happens until the sender's timeout of 10 s.
After all voters have restarted, the first commit needs every one of them, so the whole shard waits.

**Fix.** The sender repeats its unanswered chunks after 1.5 s, and doubles that time with each repetition, so a slow receiver gets at most three windows twice. Damage seed 295 showed the stall again once the seeds had shifted.
The workers could instead treat the fence's admission of a peer as a new connection. That would mend every kind of dropped message, but also makes them forget the peer's progress in every shard, and was not built.

## Three more seeds

At c1588989, seeds 174085269, 174088890 and 174091675 found no copy of a shard that had caught up, 6.5 to 9.6 s after the heal. In each, all leaders had lost power, and one needed a snapshot.
In the third, the sender's fence dropped the answers, as above. In the first two, the chunks were the first packets after a short partition, and were never answered: the receiver had not heard the sender since.
With only this fix applied to that commit, each run is the same until the chunks are repeated, and passes.

The story `a_restarted_shard_resumes_soon_after_a_snapshots_sender_was_briefly_unheard` stages that second form.
