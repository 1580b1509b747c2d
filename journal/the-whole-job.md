# The whole main job in one benchmark

## The problem

Each benchmark had one part of Threadleaf's conditions. `make bench-fleet` has its clients, but one copy of a shallow store in the page cache. `make bench-deep` has its store, but no renders.
We projected from the sum of their parts, which left out the cold misses, and took the followers for the larger cost. An independent study that ran them together found the leaders to be.

## The benchmark

[`make bench-together`](../docs/benchmarks.md#the-whole-main-job) is that study's script, with three changes.

- **The leaders are larger**, with four workers each on eight cores, and there are four followers. That is nearer to real nodes, and dearer: the study's two workers and one follower cost 72 µs.
- **The other four regions keep their stores in memory.** They had shared the measured leaders' disk, which real regions do not.
- **Every run starts from the same aged store.** The study's store grew from run to run, so that later runs missed more.

## Where the time goes: the baseline

**The baseline is 3f0fbc8e.** It and 1d5d46e6 each ran three times on a virtual machine of 32 cores that ran nothing else, in separate series. The host took 1% to 30% of the CPU in the runs marked †.
The baseline's profile for the optimizer was recorded on busy cores.

| Renders/s, through proxies | Build | Followers, µs | Leaders | On time, % | p50, ms | p99 |
|---|---|---|---|---|---|---|
| 24,000 for 30 or 40 s | 3f0fbc8e | 38, 35, 34 | 72, 67, 66 | 100, 100, 100 | 20, 19, 18 | 29, 29, 28 |
| | 1d5d46e6 | 46†, 39, 36 | 88†, 73, 69 | 87†, 100, 100 | 32†, 20, 19 | 659†, 29, 29 |
| 42,000 for 8 or 10 s | 3f0fbc8e | 39†, 34, 35† | 61†, 53, 53† | 100†, 100, 100† | 20†, 18, 20† | 34†, 31, 31† |
| | 1d5d46e6 | 38†, 35, 38 | 68†, 54, 59 | 98†, 100, 100 | 36†, 19, 22 | 135†, 31, 33 |
| 54,000 | 3f0fbc8e | 36†, 33, 36† | 59†, 49, 60† | 99.8†, 98.4, 98.0† | 23†, 20, 23† | 62†, 132, 154† |
| | 1d5d46e6 | 31†, 34, 36 | 57†, 51, 56 | 38†, 100, 92.2 | 221†, 21, 32 | 1,190†, 38, 164 |
| 66,000 | 3f0fbc8e | 33†, 33, 35† | 60†, 59, 67† | 94.6†, 91.1, 58.6† | 34†, 26, 86† | 157†, 272, 346† |
| | 1d5d46e6 | 45†, 34, 35 | 79†, 54, 58 | 0†, 98.8, 93.0 | 2,340†, 25, 39 | Failed†, 108, 163 |

So the ninety fixes between those commits cost nothing that this benchmark can see. The highest rate is a little under 54,000, and half load is 24,000.

**We discarded the other half of both series.** To save time, their second build began from a copy of the first one's `target`, and its exit status was not checked. One such build showed none of its commit's changes to the threads,
which a clean build of it did. So it had probably measured the first build again. We did not find out why.

The next table is the baseline's calmest run. The floors are the study's, which timed the kernel's operations on this kind of machine: 3.6 µs for a direct read in a batch of 64, 21 for a wake-up, 0.47 for a written KB, and 8 for a TCP exchange in a batch.

| µs for a render | At half load | At 54,000 | The floor | Counted as |
|---|---|---|---|---|
| Followers | 34.6 | 33.2 | 16 | 1.2 exchanges, and ten hits |
| Leaders | 66.8 | 48.8 | 11 | The next rows |
| Their readers | 26.9 | 21.9 | 6 | 0.7 misses and 0.5 lookups for writes |
| Their workers and network threads | 30.0 | 21.8 | 3 | Applying 0.2 writes, and two wake-ups for each batch of 64 |
| Syncs | 5.9 | 1.8 | 1 | 0.5 KB of log |
| Flushes and compactions | 4.0 | 3.3 | 1 | 6 KB for each write |
| **The servers** | **101** | **82** | **27** | |
| Proxies | 95 | 112 | 33 | 4.2 exchanges |
| A render's time: the median, and the slowest 1% | 19 and 29 ms | 20 and 132 ms | 0.3 ms | Three exchanges, and a disk read in a quarter of them. The proxy's three ticks are 15 ms of the rest. |

| The leaders' CPU at half load, by `perf`, in 1d5d46e6's two calm runs | % |
|---|---|
| Computing: Raft, applying, the feed and the streams | 8, 9 |
| RocksDB and memtables | 9, 10 |
| Gets, fills and the cache | 5, 5 |
| Copying and allocating, and the kernel's part in that | 13, 13 |
| The rest of our code, which is mostly the event loops | 12, 12 |
| Sending and receiving | 8, 7 |
| Starting reads of the disk | 12, 12 |
| Writing and syncing | 4, 4 |
| **Waking and waiting** | **24, 23** |
| The rest of the kernel | 5, 5 |

- The leaders used a fifth of their cores at half load, and the followers a fifth of theirs. So they mostly waited for work, and paid for each wake-up: a leader's threads were switched in 0.9 times for each render.
- **The leaders' threads spent 42 to 45 µs of each render waiting for a core**, although most of their cores were idle, since a core that sleeps is slow to wake on a virtual machine.
- The last renders were last because of the proxies and their clients, which fill the 20 cores that are left to them from about 54,000 a second. So this benchmark does not show the servers' own limit through proxies.
  With clients that batch, the leaders' disk gives way first: at 80,000 a second, followers shed 3% to 7% of the renders.

The table put wake-ups first, then reads of the disk, and then copies. Compaction, which we had expected to matter, is a twentieth.

## Afterwards

**At 8bc01bd3 the servers cost 0.77 of the baseline at half load, and the target was 0.75.** [The benchmarks](../docs/benchmarks.md#the-whole-main-job) have every run, from clean builds that alternated.
That machine was about a tenth slower than the one above. These are the medians, in µs for a render.

| Before, after | At half load | At 54,000 a second | The floor |
|---|---|---|---|
| Followers | 38.2, 35.5 | 37.5, 35.0 | 16 |
| Leaders | 72.5, 50.4 | 64.1, 45.3 | 11 |
| Their readers | 29.8, 19.4 | 27.8, 19.9 | 6 |
| Their network threads, which now run most small rounds | 17.4, 20.1 | 8.5, 10.6 | 3, with the workers |
| Their workers' threads | 15.0, 1.1 | 16.0, 4.0 | |
| Flushes and compactions | 3.3, 3.5 | 7.6, 7.1 | 1 |
| Times that a leader's thread is switched in | 0.93, 0.41 | 0.60, 0.34 | |
| Misses | 0.73, 0.72 | 0.76, 0.70 | |
| A render's median, ms | 20, 20 | 25, 20 | 0.3 |
| Its slowest 1% | 29, 29 | 112, 91 | |

In one profile, on a host that took 28%, waking and waiting were 17% of the leaders, starting reads 13%, sending and receiving 8%, writing and syncing 7%, and copying and allocating 14%.

| Change | What it gained by itself, on a shared machine |
|---|---|
| [Rounds, joint reads and a beat for followers](leader-rounds.md) | A twentieth to a fifth of a leader's threads. By the switches, they are most of the gain here, but we did not time them apart on this benchmark. |
| [Cheaper gets and scans](cold-misses.md) | About 2 µs of the readers for a miss, and no kernel threads past the disk's limit |
| [Probation](probation.md) | 15% of the misses, in one pair of runs without writes |
| [The proxy's sweep](proxy-sweep.md) | 5% of the proxy |
| Left out: [passing rows to the second copy](passed-rows.md) | About 1 µs |
| Left out: [a beat for other leaders](leader-rounds.md#what-lost-a-beat-for-other-leaders) | 12% of a leader's threads, for 5% of a write's wait. With it, b9dfda48's leaders cost 47.5 µs at half load in its one calm run, and a write took 169 ms in place of 163. |

### Did anything get slower?

These alternate 3f0fbc8e and 8bc01bd3 on a machine whose host took up to 15%, and the first three rows ran beside each other. Most differences are smaller than those between equal runs.

| | 3f0fbc8e | 8bc01bd3 | Ratio of medians |
|---|---|---|---|
| `make bench` on eight cores, in thousands of renders/s/core | 35.8, 33.6, 30.3 | 36.4, 31.9, 27.5 | **0.95** |
| `make bench-disk` | 22.0, 21.5, 16.8 | 24.3, 21.9, 18.4 | 1.02 |
| `make compare-release`, the servers' µs: TLS | 163, 132, 100 | 156, 130, 117 | 0.99 |
| Two copies | 180, 178, 181 | 177, 182, 177 | 0.98 |
| 255 shards | 161, 156, 158 | 144, 164, 159 | 1.00 |
| `moving-hot-set` | 147, 153, 138 | 121, 159, 155 | **1.06** |
| `deep-paging` | 137, 151, 147 | 136, 148, 145 | 0.99 |
| `fat-payloads` | 173, 177, 183 | 171, 184, 178 | 1.01 |
| `make measure-commits`, the median ms of an object | 220, 207, 215 | 207, 210, 208 | 0.97 |
| Of a link with an inverse | 368, 366, 361 | 374, 362, 365 | 1.00 |
| A lone client's requests a second, in five runs: hits | 9,100 to 13,000 | 6,700 to 12,500 | **0.90** |
| Misses | 2,100 to 4,500 | 2,000 to 3,600 | **0.93** |
| Writes | 530 to 1,190 | 310 to 1,010 | 1.07 |
| HTTP, on one connection and on 16 | 2,200 to 6,100; 16,500 to 32,300 | 2,200 to 4,600; 19,100 to 26,400 | **0.90; 0.86** |

So these runs do not show that a lone client, HTTP and `make bench` are no slower.

## What stands in the way

We are three times the floor at the highest rate.

| Obstacle | The measurement | What we would try |
|---|---|---|
| **Every packet from another leader wakes threads** | A beat for them took 12% off a leader's threads. | That beat, if 6 to 10 ms of a write's 163 are for sale, or one that only the hops which no client awaits would keep. |
| **Batches of disk reads are small** | A batch costs about 55 µs whatever its size. A miss costs 26 µs here, and 13 in batches of 80. | Holding misses longer, for which p99 has no room. |
| **The followers' packets** | Sending and receiving are 44% of a follower, at two packets for a render. | A longer tick, for which p99 has no room either. |
| **A write's cost is spread thin** | [No function has 4%](deep-write-profile.md). | Fewer rows for a write, which needs a new format. |
| **The proxy's system calls** | [Reading clients late](proxy-sweep.md) saved 18%, and no such run kept p99 under 30 ms. | That again, on an idle machine. |
