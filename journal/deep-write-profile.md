# Where a deep leader's time for a write goes

## The problem

A write cost a deep replica about 120 µs with its compaction, and we wanted 80. Apart from [passing rows between copies](passed-rows.md), **nothing that we tried here gained**. That entry also describes the load and the shared machine.

## The profile

This is bda735c4, fully optimized, at 8,000 writes a second on nine shards, in a 1:256 model. It took 108 µs, and 124 on the copy that `perf` sampled.

| Threads | Share | Of that, the kernel | The largest parts |
|---|---|---|---|
| Workers and the network | 41% | 11% | `memmove` 3.8%, waking 4%, the log's writes 2.6%, the memtables' B-trees 1.5% |
| Compactions | 24% | 9% | Page faults 2%, `memmove` 1.7%, writes 1.4%, creating files 1.3% |
| Readers | 19% | 9% | io_uring 7%, finding a key's tables 2.4% |
| Flushes | 6% | 3% | |
| Syncs | 5% | 3% | |
| The scrub | 3% | 1% | |

The checks and the accounting of format 14 do not stand out in any profile, but we did not time them. We could not run the previous release on this store, which was in format 14.

With 81 shards at 2,000 writes a second, a write cost 290 to 390 µs, of which the workers and the network took 200 to 280. That profile is as flat. Each write has an entry, a row of the feed, saved positions and several Raft messages to itself.

## What lost

The first two are in the commit "Try direct writes of tables, and compactions that read without a copy", which the next one reverts. The two copies ran the variants side by side.

| Trial | In the model | With a real store's sizes of files |
|---|---|---|
| Tables are written with direct I/O, 512 KiB at a time | Compaction took 9.1 µs a KB against 10.3, and flushes 7.6 µs a write against 8.3. | **No gain**: 8.6 against 7.1 a KB, and 4.8 against 4.7. |
| That, and a compaction's readahead stays in reused buffers of ours | 10.4 against 10.8 a KB without either, and 8.8 against 10.3 | **No gain** over the first: 6.6 against 6.1 a KB |
| Huge pages for the heap, with freed memory kept for 30 s | Page faults fell from 0.95 a write to 0.09. The workers took 48.8 µs against 49.1, and the peak rose by 87 MiB. A second run was spoilt by the disk. | |
| The processor prefetches an entry's rows just before it is applied, switched every 2 s | 88.3 µs against 88.7 | |

We had guessed that the page faults came from the memtables. Three quarters were the compactions' readahead, and reused buffers did not remove them, since each compaction of level 0 needs dozens at once.
A pool of that size would have helped only the model.

## What the model overstates

Its files are small, and whatever is paid for each file or each second does not shrink with them. RocksDB's own log of one run, with 385,000 writes, shows this:

| Compactions of | CPU for a write | Files made | On a real store |
|---|---|---|---|
| The graph | 17 µs | 423 | Tables are 32 times as large, and `ONCE` keys would expire before they reach the deep levels |
| The feed | 6 µs | 1,059 | Tables are 32 times as large |
| The Raft logs | 2 µs | 36 | The entries would be truncated in the write buffer |

Unscaled, with buffers of 16 MiB, the same store's flushes took 4.7 µs and not 7.5. The scrub's 3 µs are paid by the second, and a real leader takes several times the writes in one. By our estimate, these add 10 to 15 µs to each write in the model.

## What stands in the way

- The graph's compactions take 1.1 to 1.6 µs for each row that they read, mostly in RocksDB's own code, where no function has over 2% of a leader. A write flushes 3.2 rows, and compactions read 13. Only fewer rows or fewer passes would help, and [both need a new format](sizing-the-store.md).
- The workers' cost follows the size of their batches. Behind a backlog, with the network thread, they took 21 to 23 µs for a write, against 40 to 45 when they kept up.
- We did not try a profile-guided build of RocksDB itself, nor a larger base level, which at this size would save one level of compaction.
