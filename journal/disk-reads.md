# Reading a graph that is far larger than memory

**Problem.** `make bench-disk` runs the main job on 3 GB of graph, with 768 MiB for three nodes and their page cache. At 6fd6d29 it served
about 17,000 renders a second, at 7,000 for each core, while most cores idled. A profile showed three causes. Four threads each waited
for one disk read at a time. Each of those reads cost about 25 µs of CPU in sleeping, waking and the page cache. And the nodes held 641 MiB
for 218 MiB of caches, so memory that could have prevented misses was not used for that. [The memory budget](memory-budget.md) has the third.

## Batching reads beneath RocksDB

A direct read in an io_uring batch costs about 5 µs. RocksDB's `MultiGet` batches only within one file, and our keys are scattered over all files.

| Option | Verdict |
|---|---|
| 32 threads with blocking reads | It doubled the rate in a prototype, and saved no CPU. It remains as the fallback where io_uring is not permitted. |
| Run each get on its own stack, and switch stacks at a read | One pass for each get, but RocksDB keeps a get's state in thread-local variables. Not built. |
| Parse the tables' indexes ourselves | It duplicates RocksDB's read path, with its range deletions and snapshots. Not built. |
| **Run each get twice, over our own `FileSystem`** | Chosen. The first pass notes the missing block and fails, one call reads all the blocks, and the second pass finds them. |

The second pass repeats the searches of the filters and the index, but those are in the processor's cache by then. The cost is 80 lines of C++ and
a few `unsafe` blocks, all in `server/table-io`.

One trap was found by reading. RocksDB ignores some failed reads while it opens a table, and keeps the table open. So a get that opens a table
stops deferring its reads. The crate's test keeps only a few tables open in order to reach that case.

## Direct I/O only when the page cache cannot help

Always using direct I/O would send every store read of `make bench` to the disk, although that graph fits in memory. So a leader uses the page
cache while the store is smaller than what its limit leaves over, and switches its open files to `O_DIRECT` beyond that. Through the page cache, a
get first tries a read that cannot block, and joins the batch only if that fails. So an evicted page costs no more than a direct read.

## Batches form by load

The event loop no longer sleeps between turns, so a turn finds only a few misses, which is too few for a useful batch. Misses therefore wait while a
batch is at the disk, until that batch ends or 32 of them have gathered. An idle leader starts a read at once. This step was not measured by itself.

The first form of that wait had no limit. A story that makes one read take seconds then failed, because every later miss waited behind that read.
Misses now wait for 2 ms at most.

**Reading small batches on the worker did not pay** (81f621d, since removed). When the store is in the page cache, the worker tried batches of up to
8 gets itself, with reads that cannot block, to save waking a reader. In five regions at 120,000 renders/s, a render cost 38 to 40 µs with it and
39 without. The median miss was 0.45 and 0.84 ms with it, and 0.38 and 0.41 without. The build with it lacked link-time optimisation, which does not explain that much.

## What each step gave

These are single searches, on virtual machines of 8 cores that also ran the load generator, with trials of 4 or 5 s. Searches of one
build differed by up to a fifth, so only the large steps mean anything. [The benchmarks](../docs/benchmarks.md) have the alternating runs.

| Build | Renders/s | For each core |
|---|---|---|
| Batches through io_uring, 3 readers, followers of 190 MiB | 53,000 | 17,700 |
| Whole indexes, and followers of 230 MiB | 63,800 | 21,800 |
| 6 readers, followers of 220 MiB | 89,000; 77,500 | 27,100; 22,800 |
| The same, with huge pages for the whole heap | 71,300; 82,600 | 23,700; 22,300 |

- **A wrong estimate kept the indexes in pieces.** The rule allowed 2 bytes for each key and 1% of the files, or 51 MB. The tables' own properties
  said 12 MB of filters and 15 MB of indexes. The estimate is now close to those.
- **We guessed that three readers were enough**, since each has 32 reads in flight. But a reader is idle while its batch is at the disk, and the
  rate stopped at 64,000 with the readers 60% busy.
- **Huge pages** gained nothing on this job, and took more memory. They are not used.

At 60,000 renders a second, a render cost about 23 µs in the readers, 17 in the followers, 8 in the leader's worker and 2 in syncs. Two thirds of the
readers' time is in RocksDB, and the largest parts of that are waits for memory in the index search and the Bloom filters.
