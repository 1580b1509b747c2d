# Answering gets from summaries of RocksDB's tables

## The problem

A profile of d155d02d put 4.2 µs of each render of `make bench` in RocksDB's gets, and 32 of the 63 µs of `make bench-disk` in gets and their reads. A get took about 12 µs, where one `pread` takes 1. Most of the difference was waiting for memory: RocksDB follows several pointers to
each table's filter, and then searches an index of hundreds of kilobytes, one key at a time. From disk, [each get also ran twice](disk-reads.md).

The floor is one read, a checksum, and about five cache misses that can overlap with those of other keys. That is about 2 µs from the page cache, and 5 from the disk.

## The options

| Option | Verdict |
|---|---|
| RocksDB's interface for user-defined indexes | Not built. It replaces only the index, which was 4.7 of a render's 18.7 µs of gets. Each get would still run twice. |
| **A reader of our own, with a compact summary of each table** | Chosen. |
| A hash index over checksummed rows | Built (0aa66b71), and reverted. It is faster still, but needs eight times the memory, and a start must read the whole store. |
| Mapping the tables into memory | Not built. It would save the copy from the page cache, but a bad sector would become a signal, and the mapped pages would count as resident. |

A *summary* is the table's own Bloom filter, its range tombstones, and a B-tree of its blocks in about 7 bytes for each. It is built from the end of the table, at the first get that needs it. Nothing new is stored, so snapshots, ingestion, backups, erasure and the previous release are not affected. The reader takes each
step for a whole batch before the next, so that the cache misses overlap.

The hash index had 12 bytes for each row: a fingerprint, the row's place, and a checksum of the row. So it read only the row, and not its block. It kept the summaries too, for deletions, old snapshots and compressed blocks.

The store had 96,000 users (882 MiB), and 500,000 writes had aged it. `server/table-io/examples/time_gets.rs` read random items in batches of 32, and checked each against RocksDB. The two designs ran at the same moment on a busy machine, each alternating with RocksDB.

| | RocksDB's get | Summaries | Hash index |
|---|---|---|---|
| An absent key, µs | 1.27, 1.26, 1.27 | 0.37, 0.39, 0.40 | 0.51, 0.49, 0.49 |
| A row in the page cache, µs | 6.7, 6.6, 7.1 | 3.2, 2.5, 2.8 | 1.9, 1.9, 2.4 |
| A row from the disk, µs | 18.9, 19.8, 21.8 | 9.1, 9.0, 7.9 | 6.7, 6.7, 6.2 |
| Memory | | 8.2 MiB | 65 MiB |
| CPU to build it after a start | | 34 ms | 761 ms |
| Read after a start, a flush or a compaction | | 1% of each new table | all of it |
| More disk | | none | none |

At the size of `make bench-disk`, the hash index would take about 220 of the 768 MiB. That is half of the followers' caches, and halving those would add far more misses than the index saves on each. Storing the index would avoid the rebuilding, but not the memory. RocksDB had partitioned indexes here. On a store
with whole ones it took 7.4 to 8.7 µs from the page cache, against 2.9 to 3.2 with summaries.

## Keeping a second read path safe

We had [once rejected this design](disk-reads.md), because it duplicates RocksDB's handling of snapshots and range deletions. Two things changed our mind.

- **Whatever the reader cannot decide, it leaves to RocksDB.** That covers a bad checksum, a failed read, a patched block, a table's last key, versions that span blocks, overlapping tombstones, rows above 64 KiB, and any unknown format. So the reader never reports an error, and damage is found and repaired as before.
- **RocksDB itself searches the memtables, and says which tables go with them.** Its public interface cannot do that, so 90 lines of C++ use its internal headers. An upgrade of RocksDB must check those lines, and the definitions in `build.rs`.

A randomized test compares the reader with RocksDB during writes, flushes, compactions, ingestions and range deletions, at old and new snapshots. Of ten mutations of the reader, it caught eight within two seconds. One of the others changed no answer. The last used a newer list of tables than the memtables had, which can
matter only to a get without a snapshot, in a race that the test did not meet. Another test damages each byte of a table in turn.

New tables now always have partitioned indexes, so that RocksDB keeps in memory only the parts that scans use. If the summaries do not fit in a leader's memory, it has none, and RocksDB answers as before. An older table's whole index stays in memory beside its summary until the table is compacted.

## What each change gained

These figures are from one region on four cores of a machine whose cores and disk were overloaded by other work. **Many runs were late, with and without the changes, so trust only the ratios.** No run gave a wrong answer.

| Change | Measure | Before | After |
|---|---|---|---|
| Summaries, from the page cache | The readers' µs for a render | 11.4, 10.8 | 5.1, 6.6 |
| Summaries, from the disk | The same | 25.4, 19.4 | 13.7, 10.2 |
| Summaries | The leader's resident MiB, from the disk | 178, 191 | 156, 160 |
| Batches of 128 in place of 32, from the disk | The readers' CPU over the followers' | 0.79, 0.81 | 0.66, 0.72 |
| At most 224 recent reads in flight, with batches of 96 | io_uring's threads, in overload | 341, 425, 394 | 7, 26, 13 |
| The same | The readers' µs for each KB read | 4.1, 4.1, 4.4 | 3.6, 3.4, 3.2 |
| Caching almost no fills at the leader | The worker's CPU over the followers' | 0.44, 0.45 | 0.42, 0.39 |
| Compactions read 256 KiB ahead, and not 2 MiB | Peak MiB of a leader set to 96, in a bulk load | 341 | 227 |
| All together, from the page cache | The readers' µs for a render | 9.5, 11.1, 10.2 | 4.9, 5.9, 5.1 |
| All together, from the disk¹ | The same | 21.1, 18.3, 15.2 | 11.1, 11.5, 9.5 |

¹ Both builds shed misses. The old one read 1.5 to 1.8 KB for a render, and the new one 2.4 to 3.0.

- **Batches** hold up to 96 jobs, so that two fit in the disk's queue. Large items and nodes without io_uring keep 32, because they gain more from several threads.
- **A read stops counting against the limit after 4 ms.** A fixed limit would starve a slow disk, and let two hung reads block all others. So a saturated disk still gets kernel threads: we saw up to 101. Limiting each ring to one kernel thread gained no CPU, and would serialise the reads of a file system that can only block.
- **The leader's hits now pay for the fills that it caches briefly**, at eight fills for each hit. One fill in four is always cached. So the row above is an upper bound on the gain. Caching none would hurt clients that do not route.
- **The read-ahead** is now 512 KiB on a small leader, and grows with `--memory` to 2 MiB. We stopped short of 256 KiB for the sake of slow disks. The peak was then 215 MiB, in one slower load.
- **A query's ids in a long list** are looked up together, in two rounds of reads. The feed benchmark asks for one id at a time, so this is not measured.

## Wrong guesses, and what remains

- We expected scans of long lists to matter. They were 0.2% of the store's jobs, and lookups by id were 0.4%. Scans still use RocksDB's iterator.
- Comparing keys as two 128-bit words, in place of four 64-bit words, gained nothing that we could measure.
- Registering the ring's buffers saved about a tenth of the readers' CPU from disk (0.73 and 0.71, against 0.79 and 0.81, in the runs that also cached no fills). It pins 1 MiB for each of 32 readers, which is four times the usual limit on locked memory, so we left it out. [A few readers now register less](misses-on-the-worker.md).
- A get from the page cache is at 2.7 µs, against the floor of 2. About half of it is the kernel finding and copying the block. Blocks of 1 KiB would save part of what the hash index saved, but would compress less well. We did not try them.
- From the disk, the kernel takes about 6 µs for each read, and that is now most of a miss.
- The worker's part of a miss, and its queues and copies, are nearly unchanged, and the last runs show no gain there. Its largest costs are cache misses in the tables of subscriptions and of pending fills.
