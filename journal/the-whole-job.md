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
