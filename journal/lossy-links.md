# Reads while the links between regions lose packets

## The problem

With 120 ms of jitter and 1% of packets lost between regions, 1 to 6% of the worst region's renders were late, although a region that is cut off altogether is on time.
`make measure-lossy-links` is that trial.

We logged each follower's view of its replicas. All late renders came in episodes of about two seconds, in which the followers of one region had moved the shards of one home to a remote replica. Every miss of those shards then crossed the lossy links. The episodes had two causes.

- **The local replica was as far as any other, but could not tell.** It dates its log by a round trip to the primary, and retransmissions in both directions pushed that past 1.9 s. The follower moved to a replica that was 41 ms ahead.
- **The local replica really stood still for two seconds.** A packet that is lost three times holds its connection for seven retransmission timeouts. We had estimated one such stall in five runs, and saw about one in each.

## The options

| Option | Result |
|---|---|
| Take a late heartbeat from another region for a partition, and restart the five seconds of promise 4 | Not built. A busy leader or a full link delays heartbeats too, and there the promise forbids stale answers. |
| Wait longer before moving | Not built. The promise leaves under a second more, which a new connection over such a link outlasts, and every real failover would be slower. |
| [Count a follower as current if it has reached what a current replica reported](../core/source/src/keeping_pace.rs) | Kept. It addresses only the first cause. |
| [Let the lagging replica answer misses while the stream is remote](../core/follower/src/fallback/detour.rs) | Kept. It makes a move nearly harmless, whatever its cause. We had [once rejected it](on-time-through-faults.md#what-is-left), before there were tickets. |

The last needs no new message. The follower sends a hedge that names the position at which it left, and a `Subscribe` with whole slots, both of which format 10 knows.
An answer is the item's state at the follower's own watermark, so no promise is touched.

## What each step gained

All runs shared a machine with other work. A run has only a few episodes, so single runs are noisy. The share on time is the worst region's.

| Step | Loss; renders and writes a second | On time |
|---|---|---|
| Before | 1%; 4,000 and 2,000 | 98.2% |
| Keeping pace alone | 1%; 2,000 and 2,000 | 94.1%, 98.6%, 97.9% |
| Local answers for unchanged items alone | 1%; 10,000 and 2,000 | 99.75% |
| Both | the same | 99.63% |
| Local answers for changed items too, without keeping pace | 2%; 20,000 and 2,000 | 99.16% |
| The same, with keeping pace | the same | 99.91% |

Keeping pace showed no gain by itself. In the last pair it cut the misses on detours from 51,000 to 19,000, and no read was held.

We had expected that answering for unchanged items would be enough. It kept 95% of the misses in the region, but the other 5% were still too many, since the items that change are the ones that are read.
So the follower keeps the changes, and patches the answer with the code that a fallback already used. Most of what then remained was in slots from which a young follower had cached nothing, so it now asks for all the slots that it owns.

That last step made four stories of fallbacks fail. They expect a refusal or an older value from a follower that had cached nothing, and got the newest value. A follower that has read nothing of a shard has no use for its changes, so it now begins no detour.

## The result

| `make measure-lossy-links`, side by side | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 29eaef6f | 98.575% | 98.356% | 99.218% |
| 794bb91c | 99.913% | 99.991% | 99.905% |

No answer was wrong, and the stalest was 2.9 s old, against 2.8 s before. The margin over 99.9% is thin.

## Worse links

We tried other conditions only while the machine had a load average of 200 to 550, at which even a run without faults was 72% on time. So those runs say nothing of the target. None had a wrong answer.

| The stalest read in each of three runs, with 2,000 writes a second | 29eaef6f | 123f6232 |
|---|---|---|
| 5% lost | 3.7, 5.7, 8.3 s | 3.7, 5.6, 5.9 s |
| 10% lost | 6.1, 7.7, 11.2 s | 6.4, 6.5, 10.5 s |

In both builds, a tenth to two thirds of those renders failed. Such links probably break connections, and so count as partitions, during which promise 4 sets no bound.
One run of the new build at 1% had a read that was 17 s stale, while the machine's load made 61% of its renders fail. We [traced it later](bugs/lossy-links-leave-stale-reads.md). Confining a cluster to one or two cores, or stopping its processes at random, did not reproduce it with either build.

## What is left

- A read waits if its token names a write that the stream has not brought, and all reads of a shard wait if a remote stream takes over a second to open.
- A follower whose replica is down, or has restarted and not yet caught up, still sends every miss to another region.
- A long detour forgets its changes 256 KiB at a time, so ever more misses leave the region. It could begin afresh whenever the local replica has advanced.
