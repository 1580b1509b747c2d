# Adding, removing and replacing nodes while the cluster serves

## The problem

The placement of replicas was a pure function of the cluster file, so a cluster could never gain or lose a node. Changing that was hard, because [the rules for a restarted voter](recovering-voters.md) speak of "every voter". That phrase means
little to a node whose old disk remembers another set of voters.

## The desired placement, and the actual membership

The *cluster config* says what the operator wants. It holds an epoch, a table of nodes that only grows, and the target placement of each shard. The catalog's shard orders cluster configs by compare-and-set. They then spread from peer to peer, so no node has to wait for the catalog. A cluster config is
just a cluster file with one more section, which is why a node can start from any of them.

The actual membership of a Raft group is kept in the group's own log and snapshots. The group's primary moves the membership towards the target, one entry at a time. When a shard has reached its target, we say that it has *arrived*. `liana reconfigure` only writes
cluster configs and asks the shards whether they have arrived, so it has no state of its own to lose.

## Five design questions

We settled these by argument, before writing any code.

| Question | Rejected | Chosen |
|---|---|---|
| How do the voters change? | One at a time. Adding the new voter first gives one region two votes of four, so the loss of that region stops the shard. Removing the old voter first passes through a group of two voters, and then "every voter" can be one that forgot a write and one that missed it. | By Raft's joint consensus, which needs a majority of the old voters and a majority of the new. "Every voter" means both sets. |
| When is a replica deleted? | When it sees in the log that it was removed. It may never be told, and its followers would lose their source at once. | When a cluster config no longer lists it. Until then it is a learner, and followers treat it as a little farther away than the new replica, so that they move over in time. |
| What is remembered of a deleted replica? | A tombstone on its disk, which can be lost with the disk. | The cluster config records the position of the shard's log. Messages from a candidate or a primary from before that position are ignored. |
| What does an empty replica believe about its group? | It is in a special state, with no group. | It is a recovering replica at the start of the log, with the shard's first membership. So it is just the case of a very old disk. |
| What happens to tokens and `ONCE` keys when a shard's home region changes? | For five minutes, ask the shard that used to get the key first. That needs a fence on that shard, and a follower with an old cluster config breaks it. | Both are keyed by a shard's *first* home, which never changes. The price is that after a move, `OBJ.ADD ... ONCE` makes its object in that shard's new home. |

A membership change takes effect when it is applied, and our store does not save its commit index. So a replica that starts with two membership changes in its log infers that the first is committed.

## What the simulator found

A quarter of the seeds end with a reconfiguration, of one of three kinds. It happens in a period without faults, in which no command may fail; or during random faults, with new edits made on top of unfinished ones; or in order to replace a leader that is gone.
The first 20,000 seeds went through 39,210 cluster configs, with no wrong answer and no lost write. Two of the seeds with a reconfiguration missed a time limit, both because of older rules for truncating the log.

- **In seed 4176, a move never ended.** The primary kept the log for a snapshot's receiver only up to eight times its usual length. A slower snapshot arrived to find that the log after it was gone, and began again, for ever. A large, busy shard would have met this in
  production. We let the log grow by as many bytes as the snapshot has.
- **In seed 9877, a handover left two voters 2 s behind.** The new primary truncated the entries that they lacked before their first answers came. We made it keep what a connected peer lacks, within a bound.

Random seeds are a weak test of these rules. Of six planted defects, the seeds caught one (`arrival-reported-early`), and a story caught another (`arrival-not-recorded`). Each of the other four removes a guard against a race that lasts only milliseconds. So we wrote
[stories](../testing/sim/tests/stories/membership_changes.rs) that make those moments last. They showed that none of the four defects is harmless.

| Planted defect | What the story does | What happens without the guard |
|---|---|---|
| `commit-not-inferred` | A voter saves all the entries of a move in its log, and restarts before it applies any of them. | The old voters elect it, and a committed entry is overwritten. |
| `campaign-before-applying` | The same voter does not restart, but is slow to apply a long log. | The same. |
| `move-towards-old-config` | A leader has received the log entries of a move, but not the cluster config that caused it. | As primary, it moves the group back to voters that are then deleted, and the shard never recovers. |
| `replica-deleted-by-old-config` | One cluster config removes two voters, and a later one adds them back. They receive the first only after the later one has taken effect. | Both delete their replicas, and one lost disk then stops the shard. |

The last two need a fault that real connections hardly ever have: cluster configs are held back while the logs flow. Our first story for `move-towards-old-config` passed even with the defect, because its primary still had the cluster's very first config, and no primary changes its group under that config.

## What a move costs the renders

In early runs, 99.6% to 99.99% of renders were on time during a move. We suspected cold caches, followers that invalidate their entries, a gap between two streams, and handovers. **All four guesses were wrong.** In one [story](../testing/sim/tests/stories/moves.rs), every follower misses on
every shard every 20 ms while leaders are added and removed and regions are drained, and no miss has to wait. And at half the load, real processes had 100% on time too.

At 75,000 renders/s, the late renders came in the seconds in which a leader was receiving snapshots of some shards while it already served others. Before it answered a miss, it wrote every chunk that had arrived, which was 256 KiB from each sender. We made the chunks 64 KiB, and put them in a
queue from which each event-loop iteration writes one. A sender's window now applies to each peer, and not to each shard. That bounds the queue, and lets the receiver set the pace.

| Replacing a running leader that holds 918 MiB, one run each | Duration | Renders on time in its region | p99.9 latency |
|---|---|---|---|
| Before | 15.6 s | 99.43% | 226 ms |
| After, together with [shorter event-loop iterations](on-time-through-faults.md) | 15.1 s | 100% | 29 ms |

One run with this change alone had 100% on time for all four kinds of move. Another had only 94%, but in it all five regions were late at once, including those in which nothing moved. We blame the shared machine for that, since it did as much to a run with no reconfiguration at all (98.7%).

### While a region's only leader is away

With one copy of each shard in a region, **nearly every render in that region is late while its leader is away**. The region's misses go to another region, and the replies behind them on the same connection must wait. So all that we can do is to shorten that time:

| Seconds in which renders are late | A leader is restarted | A dead leader is replaced |
|---|---|---|
| Before | 3.6 | 21.6 |
| A stopping leader serves until it exits, and holds its followers' writes only at the end | 2.0 | |
| It also flushes its memtables meanwhile, so that the store opens in 0.3 s instead of 0.7 s | 1.4 to 1.6 | |
| 32 shards move at once, instead of four | | 6.1 to 6.4 |

A move spends most of its time waiting for heartbeat ticks and round trips. So moving only four shards at a time protected nothing, and it is the bytes that need throttling. In a restart, one second remains in which the replica catches up and finishes recovering.

None of this can reach 99.9% on time. Two copies in each region do: all six kinds of change had 100% on time in the published run, and 99.8% to 100% in an earlier one.

At first, a stopping leader began to hold writes as soon as it had handed over its primaries. Some writes therefore waited twice, for 3.3 s in all, and four of 12,000 failed in each of two runs. Now the writes that waited for the handover get half a second to go out first. The slowest write then took 2.7 s, and none failed.

## What someone else found by following the runbook

A person who had not written the runbook followed it on a secure cluster made by `liana init`, under `liana verify`, and killed commands and nodes midway. Nothing was lost, but four things were wrong:

- A node that was restarted right after its address had been changed had not yet heard of the change. It came back on the old address and said nothing. It now logs a warning, and the runbook says to restart it with the new cluster file.
- `add NAME --replace NAME` is how one would first try to replace a dead machine, but it was treated as a plain removal. It is now refused.
- Removing a follower printed only "0 shards are to move". And that follower could be the last one through which the command itself was talking to the cluster.
- `--trust-disk` works, but it is needed on each voter that has restarted. The runbook spoke of only one.

Also, `liana verify` could not finish its final reading of all data if a follower that it was watching had been removed. We left that as it was at the time.

## Limits

- A write can still fail while shards change their home region: 2 of 14,700 did when one drained region was put back in service. The benchmark does not retry writes, although the client libraries do.
- The rule for recovering voters assumes that only a minority of a shard's voters has lost its disk. Former voters count as voters for this purpose, until they have received the cluster config that removed them.
- Replicas are balanced by their number, and not by their size or load. Primaries are balanced only as they happen to fall.
- A new replica starts with a cold leader cache. Followers keep their caches.
