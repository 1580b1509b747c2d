# Reading a graph that is far larger than memory

## The problem

`make bench-disk` runs the feed benchmark on 3 GB of graph, with 768 MiB for three nodes and their page cache. At 6fd6d29 it served about 17,000 renders a second, or 7,000 for each core, while most cores were idle. A profile showed three causes:

1. Four threads each waited for one disk read at a time.
2. Each of those reads cost about 25 µs of CPU, in sleeping, waking and the page cache.
3. The nodes held 641 MiB for 218 MiB of caches, so memory that could have prevented misses was spent on other things. [The entry on the memory budget](memory-budget.md) deals with this third cause.

## Batching reads beneath RocksDB

A direct read in an io_uring batch costs about 5 µs. RocksDB's `MultiGet` batches reads only within one file, and our keys are scattered over all files.

| Option | Verdict |
|---|---|
| 32 threads with blocking reads | A prototype doubled the rate, but saved no CPU. This remains the fallback where io_uring is not permitted. |
| Run each get on its own stack, and switch stacks at a disk read | Not built. Each get would need only one pass, but RocksDB keeps a get's state in thread-local variables. |
| Parse the tables' indexes ourselves | Not built then, because it duplicates RocksDB's read path, including its range deletions and snapshots. [We built it later](table-summaries.md). |
| **Run each get twice, over our own `FileSystem`** | Chosen. In the first pass, each get records the block that it lacks and fails. One system call then reads all those blocks, and the second pass finds them. |

The second pass searches the filters and the index again, but by then those are in the processor's cache. The cost is 80 lines of C++ and a few `unsafe` blocks, all in `server/table-io`.

We found one trap by reading RocksDB's code. RocksDB ignores some failed reads while it opens a table, and keeps that table open. So a get that opens a table stops deferring its reads. The crate's test keeps only a few tables open, in order to reach that case.

## Direct I/O only when the page cache cannot help

If a leader always used direct I/O, every store read of `make bench` would go to the disk, although that graph fits in memory. So a leader uses the page cache while its store is smaller than the memory that its limit leaves free. Beyond that size, it switches its open files to `O_DIRECT`. With the page cache, a
get first tries a non-blocking read, and joins the batch only if that fails. So a page that was evicted costs no more than a direct read.

## Batches grow with the load

The event loop no longer sleeps between iterations, so an iteration finds only a few misses, which is too few for a useful batch. New misses therefore wait while a batch is at the disk, until that batch ends or 32 of them have gathered. An idle leader starts a read at once. We did not measure this step by itself.

At first that wait had no time limit. A story that makes one read take seconds then failed, because every later miss waited behind that read. Misses now wait for 2 ms at most.

**Reading small batches on the worker's own thread did not help** (81f621d, since removed). When the store was in the page cache, the worker tried batches of up to 8 gets itself, with non-blocking reads, to avoid waking a reader thread. In five regions at 120,000 renders/s, a render cost 38 to 40 µs with that change and
39 without. The median miss took 0.45 and 0.84 ms with it, and 0.38 and 0.41 without. The build with the change lacked link-time optimisation, but that does not explain so large a difference.

## What each step gained

Each figure is one search for the highest rate, with trials of 4 or 5 s, on virtual machines of 8 cores that also ran the load generator. Searches of one build differed by up to a fifth, so only the large steps mean anything. [The benchmarks](../docs/benchmarks.md) have the alternating runs.

| Build | Renders/s | For each core |
|---|---|---|
| Batches through io_uring, 3 readers, followers of 190 MiB | 53,000 | 17,700 |
| Whole indexes, and followers of 230 MiB | 63,800 | 21,800 |
| 6 readers, followers of 220 MiB | 89,000; 77,500 | 27,100; 22,800 |
| The same, with huge pages for the whole heap | 71,300; 82,600 | 23,700; 22,300 |

- **A wrong estimate had kept the indexes partitioned.** Our rule allowed 2 bytes for each key plus 1% of the files, which came to 51 MB. The tables' own properties showed 12 MB of filters and 15 MB of indexes. The estimate is now close to those figures.
- **We wrongly guessed that three readers were enough**, since each has 32 reads in flight. But a reader is idle while its batch is at the disk, and the rate stopped at 64,000 with the readers 60% busy.
- **Huge pages** gained nothing on this benchmark, and took more memory, so it does not use them.

At 60,000 renders a second, a render cost about 23 µs in the readers, 17 in the followers, 8 in the leader's worker and 2 in syncs. Two thirds of the readers' time is spent in RocksDB. The largest parts of that are waits for memory, in the search of the index and in the Bloom filters.
