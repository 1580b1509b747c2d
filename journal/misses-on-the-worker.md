# A miss on the leader: fewer threads, and fewer reads

## The problem

After [summaries](table-summaries.md), a get from the page cache took 2.7 µs, but a whole miss cost the leader several times as much. It passed from the network thread to a worker, to a reader, and back to the worker. It was entered in a table of pending fills, and its row was copied three times on
its way from the block to the connection's buffer. The aim was 5 µs from memory, and the kernel's read plus 3 from disk.

The highest rate of `benchmarks/disk.sh` had also fallen, from 93,800 at d155d02d to 72,000.

## Why the highest rate fell

We suspected the bound on reads in flight (480ac0f1), and workers that write their own batches (091a1afc). **Both guesses were wrong.** We loaded the job's store once, with d155d02d, and offered copies of it a ladder of rates for 4 s each, on 8 cores of an idle machine.

| On time, in each run | At 70,000 renders/s | At 85,000 | At 100,000 | Reads/s at 70,000 |
|---|---|---|---|---|
| d155d02d | 100%, 100% | 100%, 99.99% | 99.5%, 87% | 71,250, 71,704 |
| 3c56b323 | 100%, 100% | 100%, 94% | 85%, 90% | 73,988, 74,372 |
| The same, with no bound on reads | 99.997%, 100% | 93%, 91% | 87%, 86% | 73,087, 74,457 |
| The same, with only small batches written directly | 95% | 97% | 89% | 70,902 |

The job is bound by the disk, which was 87% to 99% busy up to 85,000 renders/s, and never gave over 94,000 reads a second. The later build read 4% more for a render. Its batches had also grown from 32 to 96 jobs, and a batch ends only with its last job, so more misses waited for
some other job's second and third read. We did not isolate either cause, and the ladder showed a smaller fall than the searches had. The cure is the same for both: read less, and wait for fewer reads in a row.

## The result

The same ladder, in three alternating runs of each build, with d155d02d's load generator. The CPU is that of the leader's network thread, worker and readers. From disk it includes the worker's part of the writes. From memory there were no writes, and no limit on the page cache.
The later commit has other work too. No answer was wrong.

| | d155d02d | b37ec021 |
|---|---|---|
| µs for a miss from memory, at 80,000 renders/s | 11.1, 10.2, 12.2 | **3.5, 3.8, 3.5** |
| µs for a miss from disk, at 70,000 | 27.3, 20.1, 25.6 | **10.0, 10.0, 11.0** |
| Reads/s at 70,000 | 72,930, 70,892, 71,252 | 59,165, 59,494, 59,628 |
| All servers' cores at 70,000 | 3.83, 2.91, 3.55 | 1.82, 1.82, 2.00 |
| On time at 85,000 | 98.2%, 100%, 100% | 100% in each |
| On time at 100,000 | 91%, 83%, 86% | 100%, 92%, 84% |
| On time at 115,000 | 87%, 88%, 84% | 94%, 61%, 100% |
| The leader's peak MiB, from disk | 223, 231, 234 | 228, 219, 222 |

## What each change gained

These runs had 48,000 users, on four cores of an overloaded machine where everything took about twice as long. **Trust only the ratios.** The followers did the same work in each run, so their CPU measures the machine's speed.

| Change | Measure | Without | With |
|---|---|---|---|
| The worker reads the page cache itself, and copies the row straight to the connection¹ | The misses' threads over the followers | 0.62, 0.67, 0.57 | 0.43, 0.46, 0.50 |
| The network thread runs the workers for up to a third of its time | The same | 0.43, 0.46, 0.50 | 0.45, 0.43, 0.45 |
| The same, with writes | The same, and the thread that confirms syncs | 0.76, 0.74, 0.71 | 0.68, 0.73, 0.75 |
| A batch reads each block once, and neighbouring blocks together | Reads for a render | 1.10, 1.11, 1.13 | 0.90, 0.93, 0.97 |
| Filters of 16 bits for a key above the last level, at a write for 25 reads | KB read for a miss | 3.37, 3.41 | 3.16, 2.86 |
| The memtable's filter is prefetched | Its share of the leader's profile | 3.0% | 1.0% |
| Eight readers register 384 KiB each with io_uring | The readers over the followers | 1.17, 1.36, 1.23 | 1.05, 0.92, 0.99 |
| Deep fills and queries have batches of their own | p99 of a render, ms | 96, 79, 85 | 84, 58, 77 |

¹ This row includes the joined reads, the filters and the prefetch, a bitmap of each follower's whole slots, and caching one such fill in 32 instead of one in four. They were not measured apart. The bitmap took subscribing from 1.6% of a profile to 0.7%.

The network thread's gain (5d4a13c6) was within the noise, so **we reverted it**. It had no part in the result above, where the leader had one worker. The gain of the separate batches may be noise too.

## Decisions

- **Reading on the worker [had failed before](disk-reads.md).** That trial took batches of up to 8, through RocksDB's get, and kept the pending fills. Now the read happens at the end of a flush, when the store and the streams agree, so nothing needs to be recorded.
- **A non-blocking read of an evicted page may still make the kernel queue a read**, and wait if the disk's queue is full. So the worker gives up at the first such page of a batch, and tries none while one of its misses has been at the disk for 5 ms. It can still be caught once, if the queue fills before any of its misses is slow.
- **No cache of recent blocks.** In a replayed trace, 2 MiB saved 3% of the reads. 24 MiB saved 10%, but of a store a seventh of the real one's size.
- **The messages are unchanged.** A `Fetch` for a whole batch could save only the decoding and dispatch, about 2% of the profile. Unsubscriptions did not appear in it.

## What remains

- From memory, the kernel's `preadv2` is the largest cost. About a fifth of the CPU still went to readers, which serve deep fills, queries and evicted pages.
- From disk a miss takes 10 µs, with 0.66 reads. At 6 µs for a read, the aim was 7. Such a miss still has a pending fill, an allocation, and two hand-offs.
- Sending an id's small lists with its fill would save more reads, but needs the follower too.
