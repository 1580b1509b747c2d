# Applying writes without waiting for the disk

**Problem.** Applying a write reads the rows that it changes, and a leader read them one at a time on the thread that also runs Raft and answers misses.
With 100 µs added to each disk read, random updates stopped at about 5,300 a second, in every region.

We had [tried a prefetch thread before](commit-path.md#where-the-bytes-go), and dropped it. That graph sat in the page cache, and the thread raced with
the applying instead of coming before it. It was the wrong test for this problem.

All figures here are from a shared machine of 32 cores, with a load average of 100 to 300. Trust the counts first, the CPU next, and the rates least.

## Two remedies

**Prefetch.** Each replica reads an entry's rows on the reader threads as soon as the entry is appended, and applies it when they have arrived.
[The module](../core/store/src/state/prefetch/mod.rs) explains how a late read is kept from bringing back an old row.

**Replicate effects.** The primary evaluates each entry once, over an overlay of the entries in flight, and logs the rows that result. The other replicas
write those rows without reading any. Commit ed199ed has it, far enough to measure: it has no prefetch at the primary, does not handle damage, and the
simulator did not run it. An object's row is logged once, as its change. A list needs both its new head and its logical change, since followers patch their
caches with the latter.

`benchmarks/measure/effects.sh` at that commit runs one shard on three replicas, with 10,000 writes a second in TAO's mix, on skewed lists. It reads with
the pool of threads, so that reads can be counted. That makes a read dearer than io_uring would, and so favours effects; a run with io_uring was spoilt by the machine's load. These are three alternating runs:

| For each write | Commands, with prefetch | Effects |
|---|---|---|
| CPU of the primary, µs | 48, 51, 50 | 44, 47, 51 |
| CPU of each other replica, µs | 44 to 49 | **23 to 30** |
| Disk reads of the primary; of each other replica | 0.9; 0.9 | 0.9; **0** |
| Bytes of log, which cross the WAN once for each other region | **294** | 810 to 835 |
| Bytes written to files by a replica, with compaction | 1,900 to 3,800 | 3,000 to 4,500 |
| Bytes kept for the log and a change feed | 294 + 341, of which the 341 stay in the region | 810 to 835, as the log is the feed |

The feed's bytes are the changes as followers get them. Neither column counts the type of a deleted object.

**We kept the prefetch.** Effects do save two fifths of the other replicas' CPU for a write, and all their reads, which is more than we expected. But:

- The log is 2.8 times as large, because a like carries its list's whole head. That is WAN traffic in four directions, and a third as much time for
  a returning replica in the same disk space. Even with a feed, commands keep fewer bytes.
- The primary still has to read, so effects need a prefetch as well. It must then come *before* the entry is logged, and adds to every write's latency. With
  commands it overlaps the sync and the round trip.
- The overlay is more state that must be right at every change of primary.

Shorter heads for long lists would move the balance, and so would a deployment with many copies in one region.

## Choices within the prefetch

| Choice | Why |
|---|---|
| The rows are handed over, not left in RocksDB's cache | Reads are direct, and few blocks are kept. A second get would also cost the worker as much CPU as it did before. |
| Writes go through to the prefetched rows | The alternative is to discard a row that was written after its snapshot. A hot list would then never be prefetched. |
| A link's time is read only if its list is too long for its head | Most lists are short, so this saves a get for most links. The reader does both steps, with no turn between them. |
| When memory runs short, looking ahead stops first, then reads slow down, and values are dropped last | The first version had one limit for entries and values. A deep backlog would have filled it with entries, and made every read a blocking one just when the node was busiest. |
| An entry waits for its reads even if they are slow | A timeout would turn a slow disk into a stalled worker. |

Three cases still read on the worker's thread, and `liana_store_blocking_reads_total` counts them: `LINK.RETYPE` of a link beyond its list's head, an `OBJ.ADD` whose
next id is taken, and delivering the inverse writes that an earlier primary left.

The simulator runs these reads like any others: late, out of order, against damaged rows, and with a limit of memory as low as zero. The planted defect
*stale-prefetch* fails on its first seed.

## The result

`make measure-updates` offers random updates of two million objects to one leader on 8 cores, beside 2,000 misses a second, open-loop, and checks each answer.
A preloaded library adds 100 µs to each `pread`, and to each batch that goes to io_uring. That models a disk with a deep queue and no limit of its own.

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

The leader never had its 8 cores to itself. So **the aim of 60,000 a second with misses on time has not been shown**. In the last run, the
kernel's scheduler statistics had the leader running on 2.8 cores, and its threads waiting for a core four times as long as they ran. The workers used 0.65 of a core and made no
blocking read, and the readers used 1.6.

On an idle virtual machine of 8 cores, at 296be8f, three runs then met the aim at every rate up to the 100,000 a second that the script offers. At 60,000, an update's
median was 5.9 to 9.6 ms, every miss came within 100 ms, and an update took 55 to 60 µs of the leader's CPU.

Prefetches and misses share one queue to the readers, first come, first served. Giving misses priority would let a flood of them
[starve the log again](changes-under-a-flood.md), so a limit of 2,048 prefetches in flight bounds their wait instead. That limit has not been tuned on a quiet machine.
