# Keeping writes visible under a flood of reads

## The problem

In one of seven *floods*, which are trials with far more reads than the cluster can serve, [the audit](audit.md) saw writes take up to 1.8 s to become visible in other regions. Promise 4 allows 1 s for 99% of writes.

## Reproducing it

The delay comes in a flood's first seconds, before shedding starts, so a short run shows it more often. Here two cores are shared by nine nodes and the *relay*, which is the proxy in `liana dev` that delays the traffic between regions:

```sh
taskset -c 0,1 liana dev --dir /tmp/flood --regions a,b,c --followers 2 --threads 1 --follower-memory 2MiB --leader-memory 2MiB &
liana bench load --users 5000
liana verify --seconds 14 & sleep 4; liana bench run --users 5000 --rate 400000 --seconds 7
```

The audit's own client, which is not in this repository, added 1,000 writes and 1,000 reads a second.

## Two wrong guesses

The audit suspected the relay, which was starved of CPU. But `ss` showed that most of the waiting bytes, 1 to 3 MB, were in the followers' own sockets.
So our second guess was that changes queued behind fills, since a follower reads only 256 KiB from a leader's connection in one iteration. We made followers read all that was waiting on those connections first. That changed nothing, and we took it out.

## The cause

When we timed the event loops, a follower's iterations were mostly short, and both followers of a region lagged by the same amount. Their leader had up to 50 entries of a shard that were committed and on disk, but not yet applied. A leader's iteration applied only 200 rows,
[so that misses need not wait](on-time-through-faults.md), but it took all the misses that had arrived. In a flood that was 10,000 misses, which took 100 ms.
So the longer the iterations were, the more slowly the log was applied. Entries were limited in each iteration and misses were not, so the misses starved the log.

| An iteration applies entries | Runs | 99% of writes visible within | The slowest write |
|---|---|---|---|
| Up to 200 rows (before) | 11 | 0.51 to 1.75 s; over 1 s in 6 | 2.2 s |
| The same, and followers read all that their leader has sent | 5 | 0.49 to 1.78 s; over 1 s in 4 | 2.4 s |
| For as long as its other work took, whenever the store has work left | 6 | 0.24 to 0.66 s | 1.6 s |
| The same, and followers read all that their leader has sent | 4 | 0.25 to 1.07 s; over 1 s in 1 | 1.6 s |
| **For three times as long, once entries have been left over for 50 ms** | 8 | 0.11 to 0.74 s | 1.1 s |
| Until it has caught up, once entries have been left over that long | 8 | 0.08 to 0.27 s | 0.6 s |

Under every rule, applying entries adds at most 100 ms to an iteration. The last two rules ran side by side with eight runs of the first, each on two cores of its own.

## What we chose

We chose to let an iteration apply entries for three times as long as its other work took (now in `server/node/src/leader/backlog.rs`, and [since simplified](batching-by-load.md)). That time is proportional to the other work, so with few misses the iterations stay short, even during a bulk load.
In a bulk load, the last rule in the table could make a miss wait 100 ms. A short burst of writes gets no more time than before. Nor does a snapshot, or a replica that has just started, since no follower is waiting for those.

One limit remains. If a replica lacks the CPU to apply a shard's writes at all, nothing slows the writers. When it is 1.9 s behind it is no longer current, and its followers [look for another source](source-selection-rule.md).
