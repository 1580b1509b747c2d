# Large leaders on real machines

## The questions

We wrote these down before renting the machines. [The last runs](where-the-time-goes.md) left both, and one machine cannot answer either: its packets never leave it, and its wake-ups and disk are its own.

1. **Why did leaders of eight cores cost 64 µs for each further render?** Their stores were in the page cache, and on one machine deep stores with direct I/O cost 44.
2. **Did the highest rate really fall from 64,000 renders a second at d8c3579b to 36,000?** That was one search for each build, of 8 s a step, and the later build's compiler profile was out of date.

The smallest cluster for both is one region of 114 cores. Four leaders of eight cores get as many renders and replicas each as in the run that gave 64 µs. The 24 followers of two cores and eight application hosts of four are those of the run that gave 36,000.
The builds take turns on the same machines, each with its own proxy, and the rule for void seconds is unchanged.

## Why a large leader is dear

**It gathers nothing.** At these rates nearly every miss is a batch of its own, and nearly every write has its own log entry, syncs and packets. Seven workers make that worse, but two are only a sixth cheaper.

This is 3f0fbc8e. Each leader has 80 replicas in a model at 1 to 256, with 1.7 GB of store, 96 MiB of memory and direct reads. The clients send a tenth of a write with each render, which is what five regions bring to each.
Each cell is one trial of 12 to 20 s, and the leaders' hosts took 3% to 16% of their time. [The raw results](../docs/results/machines/large-leaders) have every trial. No answer was wrong.

| The leaders' µs for a render | At 12,000 a second | 24,000 | 48,000 | Each further render | Their network threads, workers and readers, at 48,000 | Switches for a render |
|---|---|---|---|---|---|---|
| Seven workers | 413 | 300 | 213 | **127** | 31, 66, 65 | 3.1 |
| Two workers | | 253 | 179 | 104 | 26, 53, 49 | 1.9 |
| Seven, with the store in the page cache | | 222 | 167 | 111 | 30, 82, 4 | 1.5 |
| Seven, and no writes | | 100 | 74 | 48 | 19, 4, 49 | 1.1 |

So we did not get the 64 µs again, but 111 with the store in the page cache. One region is not five: here the same four leaders are the primaries, voters and witnesses of every write, and the model flushes 256 times as often. We did not measure those two apart.

- **It is not the hardware.** A direct read cost these machines 29 to 36 µs alone and 3 in a batch of 64, and a wake-up 16 to 22. Our own machine has 26, 3.6 and 21.
- **Misses come one at a time.** Without writes, a leader read 7,100 items a second in 4,900 batches. A batch cost its reader 120 µs and 1.7 switches, so a miss cost 111 µs in all, where the large batches of one machine give 22.
- **Writes are the larger part**, with 78 of the 127 µs. A shard took 30 a second, so few can have shared an entry. A leader applied 2,400 a second, and for them wrote to RocksDB 5,700 times and synced 1,400 times. With two workers it wrote 2,500 times.
- **Syncing costs the same at any load.** The threads that sync and confirm took 0.26 cores and 7,000 switches a second, both at 24,000 and at 48,000.

In a profile of one leader at 36,000 renders a second, only 44% was the program's own code, and no function of it had over 3%.

| % of the leader | Own code | Futexes | Reading the disk | Syncing | Sockets and `epoll` | Other kernel |
|---|---|---|---|---|---|---|
| Readers, 31 | 13 | 4 | 11 | | | 3 |
| Workers, 29 | 17 | 7 | | | 1 | 4 |
| The network thread, 19 | 9 | 3 | | | 5 | 2 |
| Syncing and confirming, 14 | 2 | 2 | | 9 | | 1 |
| Compactions, flushes and the rest, 7 | 3 | | | | | 4 |

**Our wrong guess** was that the readers' calls of `pread`, which took twice as long as io_uring, were deep ranges. They seem to be the batches of one.

These leaders were a third busy at most, and each served 12,000 renders a second. A leader of Threadleaf would serve thirty times as many, and its shards take 1,000 writes a second, so its batches would fill by themselves.
**These figures are the cost of a cluster that is too large for its load, and not a basis for a projection.** But `benchmarks/together.sh`, with its ten shards and few followers, hides that cost.

## The highest rate did not fall

Each build had its own cluster on the same machines, with direct reads and the feed benchmark's own writes. They took turns in trials of 8 s. Only 3f0fbc8e's stores were scale models.

| % on time without void seconds, in each turn | d8c3579b | 1d5d46e6 | 3f0fbc8e |
|---|---|---|---|
| 36,000 renders a second | 99.999, 99.999, 100 | 99.999, 99.997, 100 | 100, 100, 100 |
| 48,000 | 99.996, 100, 100 | 100, 100, 100 | 99.998, 99.995, 100 |
| 64,000 | 99.95, 100, **91.1** | 99.98, 99.994, 100 | 99.998, 100, 100 |
| 72,000 | **97.5, 92.8** | | **95.9, 89.3** |
| 88,000 | **73, 49** | | **87, 77** |
| At 64,000: with the void seconds | **91.8, 92.9, 90.9** | **97.8, 96.2, 83.9** | **97.0, 96.5, 87.4** |
| The median render, ms | 30, 34, 28 | 25, 27, 29 | 28, 29, 31 |
| Followers' µs | 72, 71, 73 | 66, 65, 66 | 63, 68, 65 |
| Leaders' µs | 120, 112, 122 | 107, 102, 104 | 104, 107, 109 |

A third to three quarters of the seconds were void, and we repeated no trial.

**That rate was never the servers'.** Followers used a tenth of their cores and leaders a quarter. An application host has 512 clients, so at 9,000 renders a second they are all busy once a render takes 57 ms, and then renders queue for them.
The 36,000 was measured at bf1f9e9c, whose median at 64,000 was 42 ms against 33, because its replies missed the proxy's next tick. b457d7a1 corrected that before the release. We did not run bf1f9e9c again, so that remains the likely cause, and not a proven one.

## The next question

We wrote this after the run above, and before renting again.

**What gives way first in five regions, when the servers are the scarce part?** In every run so far the application hosts or the tunnels gave way, and the leaders were never half busy. One machine cannot say, since its regions share one disk.

So each region gets as few leaders as can lose one and still keep two copies: three, of eight cores, with 80 replicas each. It gets eight followers and twelve application hosts of four cores, which can offer 96,000 renders a second through proxies, and more in batches.
That is 534 cores with the idle machines and an observer. The builds take turns at rising rates. Then, at 70% of the highest rate that was on time, we kill a leader and later a follower of the same region, under `liana verify`.
