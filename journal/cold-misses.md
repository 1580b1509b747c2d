# A cold miss on a deep store

## The problem

In [the whole job](the-whole-job.md), a miss that went to the disk cost its leader 22 µs, against a floor of 6. The aim was 14. Past the disk's limit, io_uring also started hundreds of kernel threads, and a miss got dearer.

**The aim was missed.** These changes take about 2 µs from the readers' part, and end the threads.

## How we measured

Each run had two leaders side by side, old and new, with two cores, two workers and a follower each. Their stores were copies of one aged 1:256 model of 1.2 GB in 930 tables, read with direct I/O. A follower missed about 22,000 items a second.
**The machine and its disk were shared with other work.** Runs at different moments differed by a third, but equal builds side by side agreed within about 5%. Trust only the pairs. The builds had no link-time optimisation and no profile.

| Share of a miss's CPU, before | % |
|---|---|
| The kernel starts and ends the batches' reads | 24 |
| The search for a get's tables | 11 |
| The rest of the gets, with their copies and allocations | 21 |
| RocksDB's iterators, and lone reads | 8 |
| The readers' other time in the kernel | 4 |
| The workers | 24 |
| The network thread | 6 |

## What each change gained

Each row compares a build with the one before it. The figures are the readers' µs for a miss, in every pair of runs.

| Change | Without | With | Also |
|---|---|---|---|
| The search goes step by step, with prefetches | 15.4, 13.1, 15.1 | 15.2, 12.7, 14.7 | With writes, the search had 840 samples against 1,280 |
| Short scans go through the summaries | 11.9, 13.2, 13.1 | 12.1, 12.7, 12.5 | A page of links from the disk: 575–708 µs through RocksDB, and 128–143 now. From the page cache: 89–116, and 36–41. |
| Lookups by id share the fills' batch | 14.8, 14.0, 14.4, 13.9 | 14.1, 13.7, 13.7, 12.8 | 8% to 18% fewer batches |
| The idle reader with the lowest number is woken | 13.6, 18.6, 16.6 | 13.3, 18.5, 16.7 | That is within the noise. Pinning pages had 24 samples against 129, and starting reads 1,900 against 2,100. |
| Level 0's filters have 24 bits for a key, and not 16 | 21.7, 27.0, 27.8 | 21.9, 26.7, 28.0 | So is that, in runs with many writes. At about 20 runs of tables, 0.10% to 0.14% of gets made a wasted read, against 1.1% to 1.2%, and 1.3% of batches waited twice, against 11%. |
| Tables are opened with `O_NOATIME` | | | `touch_atime` had 1.3% of the profile. It was not timed alone. |
| **The first three and the last, against the start** | 17.2, 17.8, 17.7, 18.6 | **14.8, 15.5, 15.8, 17.2** | With `--workload deep-paging`: 102 against 97 |

In that last row the workers cost 0.5 to 1.2 µs *more*, so the whole leader gained only 0 to 1.6 µs. They cost 0.5 to 0.7 more in a build that changed nothing but the ring too, and no step above moved them. We put that down to the two builds having been compiled apart, but did not prove it.

A lone miss gains nothing, and may lose a little: at 300 renders a second, the path took 177 µs against 169 from the disk, and 123 against 120 from the page cache, in one pair each. The network thread, which was not changed, differed by as much.

- **The search.** From a key to its line of a filter there were five dependent loads for each table, and comparisons of 48-byte keys whose branches kept the processor from overlapping them. Now each load is made for all keys and tables before the next. The binary searches
  run over the keys' first 16 bytes, without branches. A key's bits are the same in every filter with as many probes, so they are computed once, and a table's test is one comparison of 64 bytes.
- **The scan** follows [the getter's rule](table-summaries.md): what it cannot decide, RocksDB does, from the last row that was visited. That covers any range tombstone in the range, over 32 deleted rows in a row, a table's end and all damage. Reverse and long scans are still RocksDB's.
  The getter's randomized test now compares scans with RocksDB's too, and caught each of five mutations of the scan.
- **We had expected ranges to be most of the deep reads.** A count showed that 0.6% to 0.9% of jobs were deep, that they took 9% to 16% of the CPU of the items' batches, and that two in three were lookups by id. An earlier trial had batched those only with each other, and gained nothing, presumably since they seldom come two at a time.
  What they cost was a reader's wake-up and three lone reads.

## Why io_uring starts threads

io_uring first tries a direct read without blocking. If the disk's queue has no free place, it hands the read to a kernel thread, and each such read gets a thread to itself, up to four for each core in each ring.
[Our limit on reads in flight](table-summaries.md) cannot prevent that. It knows nothing of compactions or of other processes, and it must give way when reads are slow, which is when the queue is full.

A small C program had twelve threads read in batches of 64, twice for each method, while other work used the disk.

| Method | µs for a read | Sleeps for a read |
|---|---|---|
| As it was | 26, 49 | 1.1, 1.4 |
| One kernel thread for each ring | 13, 18 | 0.15, 0.22 |
| Linux's older asynchronous I/O, which blocks the submitter | 17, 28 | 0.21, 0.43 |
| **`RWF_NOWAIT`, and offering the refused reads again** | **12, 14** | **0.06, 0.06** |

Some devices refuse every read with that flag. So until the process has seen one accepted, refused reads go to the kernel's threads as before. We had no such device to try.

Two leaders of one build then shared the disk. Each was offered 7,000 renders a second, with about seven misses each, and then 14,000, which was past the disk's limit.

| In each of two turns | Before | After |
|---|---|---|
| io_uring's threads in a leader, at 14,000 | 451–469; 503–525 | **0; 0** |
| µs for a miss at 7,000 | 20.4–20.5; 21.4–22.1 | 20.0–20.6; 19.8–20.3 |
| µs for a miss at 14,000 | 21.3–21.9; 21.7–21.8 | 21.1–21.8; 16.9–17.1 |
| On time at 7,000, % | 100; 99 | 79–91; 100 |
| On time at 14,000, % | 54–55; 51–52 | 42–43; 69–72 |

The threads had cost 1.7 to 2.2 µs for a miss. The new build's first turn got a fifth fewer reads from the disk than the old one's, and its second a third more. Other work on the disk may explain both, but we did not record it. So these runs do not show whether 80% of the highest rate stays on time.

**It costs a share of a contended disk.** Beside an old leader, on a disk that others had nearly filled, a new one got 9% to 27% fewer reads. Hundreds of sleeping threads take more of the queue's places than one thread that tries again.

## What gained nothing

| Trial | Result |
|---|---|
| Prefetching each table's open file and each delivered block, fewer allocations, and the pending fills in an `IndexMap`. It is the commit "Prefetch more of a miss's memory, and keep pending fills side by side", since reverted. | The whole path took 24.6, 22.2, 24.4 and 27.1 µs, against 24.8, 22.3, 24.6 and 26.7. The samples moved to other functions. |
| Huge pages for the whole heap | 43, 53, 72 and 44 µs against 41, 47, 76 and 45, with writes, while the machine was overloaded |
| Registering the tables with io_uring, in the C program | 4.4 and 7.2 µs against 4.9 and 6.9. It would also keep deleted tables open, so we did not build it. |

We did not build filters of the lists' prefixes, which would spare a scan the tables that lack its list. Ranges are 0.2% of misses, so that could save about 0.15 µs.

## What stands in the way

- **The kernel takes about 6 µs for a read here**, against 3.6 for reads of one file. By its bytes, a miss makes about three quarters of a read. The largest parts are ext4's checks and extents, the file's own structures, and the virtual disk's doorbell.
- **A batch costs its reader about 55 µs whatever its size.** That is a rough figure, from runs with 9 and with 44 misses in a batch. So the size of batches matters more than anything within them, and that is [the hand-off's](threads-of-a-large-node.md) to decide.
- **The rest is spread thin.** No function of ours has 3% of the profile. At 116,000 misses a second, in batches of 80, a miss took 13 to 14 µs both before and after.
