# Applying writes without waiting for the disk

## The problem

To apply a write, a leader reads the rows that the write changes. It read them one at a time, on the thread that also runs Raft and answers misses. With 100 µs added to each disk read, random updates could not exceed about 5,300 a second, in any region.

We had [tried a prefetch thread before](commit-path.md#where-the-bytes-go), and dropped it. But that graph fitted in the page cache, and that thread raced with the apply step instead of running before it. It was the wrong test for this problem.

Unless we say otherwise, the figures are from a shared machine of 32 cores, with a load average of 100 to 300. The counts are the most reliable, then the CPU times, and the rates least.

## Two designs: prefetch rows, or replicate effects

**Prefetch.** Each replica reads an entry's rows on the reader threads as soon as the entry is appended to its log, and applies the entry when the rows have arrived. [The module](../core/state/src/prefetch/mod.rs) explains how it keeps a late read from bringing back an old row.

**Replicate effects.** The primary evaluates each command once, over an overlay of the entries in flight, and logs the resulting rows. The secondaries write those rows without reading any. Commit ed199ed implements enough of this to measure it. That commit has no prefetch at the primary and does not handle damage, and the
simulator did not run it. An object's row is logged once, and serves as its change too. For a list, the log needs both the new head and the logical change, since followers patch their caches with the logical change.

At that commit, `benchmarks/measure/effects.sh` runs one shard on three replicas, with 10,000 writes a second in TAO's mix, on skewed lists. It reads through the thread pool, so that reads can be counted. That makes a read more expensive than io_uring would, and so favours effects. A run with io_uring was spoilt by the machine's load. These are three alternating runs:

| For each write | Commands, with prefetch | Effects |
|---|---|---|
| CPU of the primary, µs | 48, 51, 50 | 44, 47, 51 |
| CPU of each secondary, µs | 44 to 49 | **23 to 30** |
| Disk reads of the primary; of each secondary | 0.9; 0.9 | 0.9; **0** |
| Bytes of log, which cross the WAN once for each other region | **294** | 810 to 835 |
| Bytes written to files by a replica, with compaction | 1,900 to 3,800 | 3,000 to 4,500 |
| Bytes kept for the log and a change feed | 294 + 341, of which the 341 stay in the region | 810 to 835, as the log is the feed |

The change feed's bytes are the changes in the form that followers get. Neither column counts the type of a deleted object.

**We kept the prefetch.** Replicating effects does save two fifths of a secondary's CPU for a write, and all of its reads, which is more than we expected. But it has three drawbacks:

- The log is 2.8 times as large, because a like carries its list's whole head. Those bytes cross the WAN in four directions. In the same disk space, the log also covers only a third as long an absence of a replica. Even with a change feed, commands need fewer bytes.
- The primary still has to read, so effects need a prefetch as well. That prefetch must finish *before* the entry is logged, so it adds to every write's latency. With commands, the prefetch overlaps the sync and the round trip.
- The overlay is more state that must be correct at every change of primary.

Shorter heads for long lists would shift the balance towards effects, and so would a deployment with many copies in one region.

## Choices within the prefetch

| Choice | Why |
|---|---|
| The reader hands the rows to the worker, and does not just leave them in RocksDB's cache | Reads use direct I/O, and few blocks are cached. A second get would also cost the worker as much CPU as before. |
| A write also updates the prefetched copy of its row | The alternative is to discard a prefetched row that was written after its read began. A hot list could then never be prefetched. |
| A link's time is read only if its list is too long for its head | Most lists are short, so this saves a get for most links. The reader does both reads, without going back to the worker between them. |
| When memory runs short, the worker first stops looking ahead, then slows its reads, and drops values last | The first version had one limit for entries and values. A deep backlog would have filled it with entries, and made every read a blocking one just when the node was busiest. |
| An entry waits for its reads even if they are slow | After a timeout the worker would read the rows itself, so a slow disk would stall the worker. |

Three cases still read on the worker's thread, and `liana_store_blocking_reads_total` counts them. They are `LINK.RETYPE` of a link beyond its list's head, an `OBJ.ADD` whose next id is taken, and the delivery of inverse writes that an earlier primary left in the outbox.

The simulator treats these reads like any others: they come late, out of order, and against damaged rows, and their memory limit may be as low as zero. The planted defect *stale-prefetch* is caught on its first seed.

## The result

`make measure-updates` offers random updates of two million objects to one leader on 8 cores, beside 2,000 misses a second. It is an open loop, and it checks each answer.
A preloaded library adds 100 µs to each `pread`, and to each batch that goes to io_uring. That models a disk with a deep queue and no throughput limit of its own.

| Build, and load average | Offered | Updates saved, and their p50 | Misses within 100 ms | The leader's CPU for an update |
|---|---|---|---|---|
| 6fd6d29; 280 | 4,000/s | all, 1,239 ms | 3% | 170 µs |
| | 8,000/s | 70% | 2% | |
| Prefetch with one worker and 8 blocking readers; 180 | 30,000/s | all, 18 ms | 100% | 67 µs |
| | 60,000/s | all, 2,295 ms | 84% | 35 µs |
| With 8 workers and io_uring; over 120 | 30,000/s | all, 55 ms | 98.5% | 47 µs |
| | 60,000/s | all, 267 ms | 37% | 35 µs |
| The same; 300 | 30,000/s | all, 1,236 and 1,770 ms in two runs | 58% and 56% | 44 and 53 µs |
| | 60,000/s | 96% | 37% | 44 µs |
| With jemalloc too; 110 to 140 | 30,000/s | all, 234 ms | 43% | 72 µs |
| | 60,000/s | all, 169, 210 and 296 ms in three runs | 67%, 28% and 21% | 49, 39 and 45 µs |

The leader never had its 8 cores to itself, so **these runs did not show the target of 60,000 updates a second with misses on time**. In the last run, the kernel's scheduler statistics showed the leader running on 2.8 cores, and its threads waiting for a core four times as long as they ran. The workers used 0.65 of a core and made no
blocking read, and the readers used 1.6.

Later, on an idle virtual machine of 8 cores at 296be8f, three runs met the target at every rate up to the 100,000 a second that the script offers. At 60,000, the median update took 5.9 to 9.6 ms, every miss was answered within 100 ms, and an update took 55 to 60 µs of the leader's CPU.

Prefetches and misses share one first-in, first-out queue to the readers. If misses had priority, a flood of them could [starve the log again](changes-under-a-flood.md). Instead, a limit of 2,048 prefetches in flight bounds how long a miss waits. We have not tuned that limit on a quiet machine.
