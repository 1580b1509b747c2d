# Changes under a flood of reads

**Problem.** [The audit](audit.md) saw writes take up to 1.8 s to show in other regions, in one flood of seven. Promise 4 allows 1 s for 99%.

**Making it happen.** The delay comes in a flood's first seconds, before shedding starts, so a short run shows it more often. Nine nodes
and the relay share two cores:

```sh
taskset -c 0,1 liana dev --dir /tmp/flood --regions a,b,c --followers 2 --threads 1 --follower-memory 2MiB --leader-memory 2MiB &
liana bench load --users 5000
liana verify --seconds 14 & sleep 4; liana bench run --users 5000 --rate 400000 --seconds 7
```

The audit's own client, which is not in this repository, added 1,000 writes and 1,000 reads a second.

**Two wrong guesses.** The audit suspected the starved relay. But `ss` showed most waiting bytes, 1 to 3 MB, in the followers' own sockets.
So the second guess was that changes queue behind fills, since a follower reads only 256 KiB of a link in a turn. Draining the links
first changed nothing, and was taken out.

**The cause.** Timing the turns showed that a follower's were mostly short, and that both followers of a region lagged by the same amount. Their leader
had up to 50 entries of a shard committed, on disk, and not applied. A turn applies only 200 rows,
[so that misses need not wait](on-time-through-faults.md), but it takes all the misses that have come: in a flood, 10,000 of them, in 100 ms.
The longer the turns, the slower the log. The entries and the misses were rationed differently, and the misses won.

| A turn applies | Runs | 99% of writes visible within | The slowest write |
|---|---|---|---|
| 200 rows (before) | 11 | 0.51 to 1.75 s; over 1 s in 6 | 2.2 s |
| The same, and followers drain their links | 5 | 0.49 to 1.78 s; over 1 s in 4 | 2.4 s |
| For as long as all else took, whenever the store has work left | 6 | 0.24 to 0.66 s | 1.6 s |
| That, and followers drain their links | 4 | 0.25 to 1.07 s; over 1 s in 1 | 1.6 s |
| **For three times as long, once entries have been left over for 50 ms** | 8 | 0.11 to 0.74 s | 1.1 s |
| Until it has caught up, once they have | 8 | 0.08 to 0.27 s | 0.6 s |

No turn adds more than 100 ms. The last two rules ran side by side with eight of the first, each on two cores of its own.

**Chosen:** three times as long (now in `node/src/leader/worker.rs`). It is in proportion, so with few misses the turns stay short, also beside a bulk load,
where the last rule could make a miss wait 100 ms. A burst gets no more than before. Nor does a snapshot, or a replica that has just started, since no
follower is waiting for those.

**What remains.** Nothing slows a shard's writers for a replica that lacks the CPU to apply them at all. At 1.9 s behind it is no longer current,
and its followers [look for another](choosing-a-source.md).
