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

**The baseline is 3f0fbc8e.** It alternated three times with 1d5d46e6 on a virtual machine of 32 cores that ran nothing else. Its host took up to half of the CPU in one run of each build, which is marked †.
The baseline's profile for the optimizer was recorded on busy cores.

| Renders/s, through proxies | Build | Followers, µs | Leaders | On time, % | p50, ms | p99 |
|---|---|---|---|---|---|---|
| 24,000 for 40 s | 3f0fbc8e | 35, 49†, 40 | 67, 130†, 75 | 100, 0†, 100 | 19, 20 | 28, 30 |
| | 1d5d46e6 | 46†, 39, 36 | 88†, 73, 69 | 87†, 100, 100 | 20, 19 | 29, 29 |
| 42,000 for 8 s | 3f0fbc8e | 34, 36†, 38 | 54, 96†, 63 | 100, 0†, 100 | 17, 20 | 29, 32 |
| | 1d5d46e6 | 38†, 35, 38 | 68†, 54, 59 | 98†, 100, 100 | 19, 22 | 31, 33 |
| 54,000 | 3f0fbc8e | 32, 34†, 36 | 49, 90†, 60 | 100, 0†, 97.1 | 22, 26 | 53, 161 |
| | 1d5d46e6 | 31†, 34, 36 | 57†, 51, 56 | 38†, 100, 92.2 | 21, 32 | 38, 164 |
| 66,000 | 3f0fbc8e | 32, 40†, 35 | 50, 109†, 65 | 97.5, 0†, 95.8 | 28, 31 | 147, 160 |
| | 1d5d46e6 | 45†, 34, 35 | 79†, 54, 58 | 0†, 98.8, 93.0 | 25, 39 | 108, 163 |

So the ninety fixes between those commits cost nothing that this benchmark can see. The highest rate is about 54,000, and half load is 24,000.

The next table is the baseline's calmest run. The floors are the study's, which timed the kernel's operations on this kind of machine: 3.6 µs for a direct read in a batch of 64, 21 for a wake-up, 0.47 for a written KB, and 8 for a TCP exchange in a batch.

| µs for a render | At half load | At the highest rate | The floor | Counted as |
|---|---|---|---|---|
| Followers | 34.8 | 32.2 | 16 | 1.2 exchanges, and ten hits |
| Leaders | 67.1 | 49.2 | 11 | The next rows |
| Their readers | 27.4 | 21.4 | 6 | 0.7 misses and 0.5 lookups for writes |
| Their workers and network threads | 29.6 | 20.8 | 3 | Applying 0.2 writes, and two wake-ups for each batch of 64 |
| Syncs | 5.9 | 2.0 | 1 | 0.5 KB of log |
| Flushes and compactions | 4.2 | 5.0 | 1 | 6 KB for each write |
| **The servers** | **102** | **81** | **27** | |
| Proxies | 92 | 103 | 33 | 4.2 exchanges |
| A render's time: the median, and the slowest 1% | 19 and 28 ms | 22 and 53 ms | 0.3 ms | Three exchanges, and a disk read in a quarter of them. The proxy's three ticks are 15 ms of the rest. |

| The leaders' CPU at half load, by `perf`, in the two calm runs | % |
|---|---|
| Computing: Raft, applying, the feed and the streams | 8, 9 |
| RocksDB and memtables | 6, 6 |
| Gets, fills and the cache | 4, 5 |
| Copying and allocating, and the kernel's part in that | 12, 12 |
| The rest of our code, which is mostly the event loops | 13, 14 |
| Sending and receiving | 9, 8 |
| Starting reads of the disk | 13, 13 |
| Writing and syncing | 4, 4 |
| **Waking and waiting** | **26, 26** |
| The rest of the kernel | 5, 5 |

- The leaders used a fifth of their cores at half load, and the followers a fifth of theirs. So they mostly waited for work, and paid for each wake-up: a leader's threads were switched in 0.9 times for each render.
- **The leaders' threads spent 41 to 46 µs of each render waiting for a core**, although most of their cores were idle, since a core that sleeps is slow to wake on a virtual machine.
- The last renders were last because of the proxies and their clients, which fill the 20 cores that are left to them from about 54,000 a second. So this benchmark does not show the servers' own limit through proxies.
  With clients that batch, the leaders' disk gives way first: at 80,000 a second, followers shed 3% to 7% of the renders.

The table put wake-ups first, then reads of the disk, and then copies. Compaction, which we had expected to matter, is a twentieth.
