# Two regions that were cut off together refused a shard, if one had a newer replica that had restarted

**Status: [fixed](#while-a-region-is-away), except in a large cluster behind TCP proxies.** There the refusal remains beside [a restarted voter](#a-voter-behind-a-learner), in a region with [no working replica](#no-working-replica), and in one with [a stalled disk](stalled-disk-in-two-cut-regions.md).

**How it showed.** Seeds 4762, 50001552, 50002175 and 50002209 broke promise 7 with `OVERLOADED this follower is catching up`, and so did `two_cut_regions_refuse_reads.py`.

**The cause.** All four traces end alike. A follower reaches a replica in the other region that is ahead of its own, has restarted, and may not answer. The follower then [holds its reads](stale-beside-a-recovering-replica.md), because it
cannot tell this partition from a heal after which a voter is slow to start. In seed 50002209 the replica was ahead by one empty entry, and in 50001552 and 50002175 the follower had itself fallen back from that very position.

**The fix.** The newer data satisfies both promises, so it now has two ways to the follower. Both need format 10.

1. [A replica without a primary catches up from a peer](../../core/store/src/replica/replication/catch_up.rs) that has reported a later position for a second. What a replica has applied was committed, however old its disk is.
2. [A follower streams from the restarted replica](../../core/source/src/rule/mod.rs) if it knew that replica before, and finds that it holds all that it had reported, as promise 7 allows. In a small cluster a follower asks each replica once, so that it knows them all.

The first serves followers that never knew the replica, as in a large cluster. The second serves a region whose own replica is stalled, or is a voter behind a learner.

| Option | Why not |
|---|---|
| A leader that answers before its store is open, and reads that are held only if every replica answers | A follower would serve what it knows to be stale whenever a voter is dead, or is of the last release, or is slow to listen. |
| Letting a voter catch up from a learner without a mark | If all voters had old disks, it would win the election with the learner's writes, and the loss of any later ones would be silent. |
| Sending a reminder to the remote replica | It would then answer every follower, on a proof that may be hours old. |
| Streaming from any restarted replica that is ahead | It can only move the follower forward, but promise 7 forbids it unless the follower knew the replica. |

**The tests.** In `stale_followers.rs`, the stories `of_two_regions_that_are_cut_off_together_one_catches_up_from_the_others_restarted_replica`, `a_follower_streams_from_a_newer_restarted_replica_that_it_knew_until_it_is_cut_off` and
`a_learner_catches_up_from_a_learner_but_a_restarted_voter_does_not` each failed without the fix. A unit test of the rule covers the proof. The story that demands the refusal now stalls the local disk and restarts the follower, so that both ways are closed.

**The cost.** While a shard has no primary, a replica that is behind may fetch its log or a snapshot from another region. The refusal [remains until format 10 is finalised](old-format-two-cut-regions-refuse.md).
The model in `testing/model-check` does not have this step.

**Review.** Two faults were found and fixed.

- **A stream that a follower vouched for carried seals.** With a follower's stolen key, one `Subscribe` fetched the seal of an old disk's position, and one reminder then made that disk answer everybody. Such a stream now has no seals.
  `a_stream_that_a_follower_vouches_for_brings_no_seal_of_an_old_disk` failed before.
- **The messages were sent in formats 8 and 9 too**, with meanings that the last release does not know. They now wait for format 10, as `the_messages_of_a_catch_up_wait_for_their_format` checks.

A random story put the voters on old disks, let them write a longer branch, and offered each branch to the learners without a primary, by log and by snapshot. In 200 runs the witness kept its writes and the loss was reported.
Votes, terms, truncation and syncs were only read, and follow the rules of an ordinary append. A snapshot is now declined if the config shows it to be of a fork, which has no test.

## A voter behind a learner

**How it showed.** In `voter_behind_a_learner_refuses_reads.py`, both ways were closed: the follower never knew the restarted replica, which is a learner, and its own replica is a voter.

**The fix.** The voter [borrows](../../core/consensus/src/recovery/borrowed.rs) the learner's entries, and saves the position of the last one in its inventory. Until its log goes beyond that, it neither campaigns nor passes them to a voter.
It could not have won without them either. If both other voters report less for five seconds, it reports the shard as lost, as the election would have revealed.

**The tests.** `a_voter_that_is_cut_off_with_a_restarted_learner_serves_the_learners_writes` fails without the fix. `entries_that_a_voter_took_from_a_learner_still_expose_the_other_voters_old_disks` fails without the mark. Both run by log and by snapshot.

**The cost.** In format 10, the inventory of a voter that has borrowed is a few bytes longer. Such a loss is reported five seconds after the old disks return.
If the other voters have the entries, but cannot apply them or cannot hear this one, the shard is reported as lost until they can. The model in `testing/model-check` does not have this step.

**What is left.** Only one of three voters may borrow, and only if it has not restarted and the shard is not moving. Otherwise several could borrow, and each would take the others' positions for their own, so a loss would stop the shard without being named.
A fix would have to put the mark into the replicas' status messages. `restarted_voter_behind_a_learner_refuses_reads.py` shows this case.

**Review.** Nothing was found. Borrowed entries were committed, so they can only make the voter's log longer and its vote stricter. Two stories cut the voter's power from 0 ms after it has borrowed, by log and by snapshot.
In `a_voter_that_has_borrowed_reports_no_loss_while_one_other_voter_is_intact`, one other voter returns with an old or empty disk, and the intact one 8 s later: no loss is reported, and the write is kept.
In `a_power_cut_while_a_voter_borrows_leaves_no_loss_unnamed` both have old disks, and the shard is named as lost. That story fails without the mark. Moves and forks during a borrowing were only read.

## No working replica

`region_without_replica_beside_a_newer_one_refuses_hits.py` shows that a follower whose own replica is down refuses even its hits. No fix is possible there while b's follower may be silent after a heal. These two executions begin alike. Region c is cut off, its follower restarts and caches an object,
and a and b commit a write to it. All of a and b, and c's leader, are then killed, and the links between a and c are restored. All of a and b's leader are started, and a's leader opens its store. b's follower stays silent in both, being cut off in the first and slow to start in the second.

1. **b is cut off, and c's leader stays down.** Promise 7, if it covers regions that are cut off together, demands that c answers the object from its cache.
2. **No link is cut and c's leader is started too, but those two leaders take 25 s to open their stores**, before which they do not listen. After 5 s, promise 4 forbids the older object, and allows `OVERLOADED` because disks are lacking.

For those 25 s, a's nodes and c's follower get the same messages in both, and none from the other two leaders. So c's follower must give one reply, and only the newer object suits both.
That is only on a's replica, which promise 7 forbids to answer: it has restarted, cannot catch up without b, and no follower that knew it is left.

**Review.** The argument holds, with two remarks. A port that does not listen may refuse a connection where a cut drops it, so the second execution needs a firewall that drops those packets too.
And it covers the objects that a's replica shows as unchanged as well, since a's disk may be old, and b's may hold a later write to any of them.

It does not cover a replica that runs, but [cannot save the write](stalled-disk-in-two-cut-regions.md).

## While a region is away

The argument above needs a region all of whose processes are silent although they have been started. A follower opens no store, and [such a region cannot be told from one that is cut off](starved-leaders-look-like-partition.md) anyway.

**The fix.** The follower asks the leaders within reach, the newer replica's among them, whom they hear. If a region with a follower has been silent to all of them for 2.4 s, while one of them was listening, the faults have not healed, and promise 4 sets no bound.
A newer replica that is not current then [holds no reads](../../core/source/src/health.rs).

Nor does a slow voter, if most voters are in such regions. Each leader says how long it has been listening. At first the follower counted that from its own first question, which was too late: `cut_region_refuses_reads.py` had up to a quarter of its reads refused between two lossy regions.

**The tests.** `a_newer_replica_that_may_not_answer_holds_no_reads_while_a_region_is_away`. The three scripts of the cases above hold, and so does `stale_beside_an_unproven_replica.py`, in which b's follower runs.

**In a large cluster**, of over 50 nodes or 256 shards, followers connect to other regions only when they must, so a region's silence at a few leaders shows nothing.
There a region is away once the follower's dials to it have had no answer at all for 2.4 s, and nobody has heard it meanwhile. A leader binds its port before it opens its store, so one that is only slow accepts them.
`in_a_large_cluster_a_newer_replica_that_may_not_answer_holds_no_reads_while_a_region_is_away` was an expected failure. It was not staged on real processes.

In seed 410019923, on a draft, such a follower held its reads for a position that its own replica had once heard of, and that nobody within reach had. That hold now ends too while a region is away.
The seed can no longer be replayed, so only `a_position_that_was_only_heard_of_holds_no_reads_while_a_region_drops_every_dial` tests it.

**What is left.** A TCP proxy on the follower's side accepts every dial, so behind one the refusal remains in a large cluster.
