# What a write costs each replica

## The problem

Every replica spent about 72 µs on a write of 305 bytes. In five regions that was 7 of a render's 25 µs. We put the floor with RocksDB at 17 µs, and aimed at 35. **We saved about a fifth, and missed the target.**

## How we measured

The load is open-loop writes in the feed benchmark's mix, on skewed lists. Each has a `ONCE` key, and 41% have an inverse. The *short* load offers 7,000 a second for 8 to 10 s to five regions, on a graph of 109 MiB.
The *long* load offers 30,000 a second for 50 s to one replica, on 438 MiB, so that it compacts. All nodes shared four cores of a machine whose load average was 40 to 170, and the builds had no LTO.

Two runs of one build differed by more than any one change gained. So we gave each of a cluster's leaders another variant, at the same moment, and rotated the variants until each had been in every region.
Commit f5781d4e has the switches. The figures below are the means of such rotations, and only those in one row can be compared.

## What each change gains

| Change | Without, with, in µs | Why it helps |
|---|---|---|
| B-trees index the memtables (090f8c39) | 68.2, 63.8 | A write inserts five keys, and each step in a skip list waits for memory. |
| A worker with spare time writes its own batches (091a1afc) | 72.5, 69.3 | The write thread had to be woken, and to fetch the batch from another core's cache. |
| A filter of `ONCE` keys (1286f450) | 59.8, 57.7 | A new key needs no get, where it needed four. |
| Cursors stay in memory (d0261ed4) | 70.7, 69.3 | The readers' share, 9.1 against 8.3, is more reliable than the total. |
| A memtable's iterator reads ahead (ac78b620) | 4.4, 3.6 for the flushes alone | It wins back part of the 1.9 µs that the B-trees had added to flushes. |
| A keyed write is hashed once (3df54ab2) | 67.7, 69.3 | Lost in the noise. In profiles, SHA-256 fell from 2.4% to about 1%. |
| A list is patched in one buffer (e17a669f) | not measured alone | It was allocated and copied three times. |

| Alternating runs, µs | d155d02d | With these changes, and [cheaper gets](table-summaries.md) |
|---|---|---|
| Short load | 82.3, 72.8, 78.0, 110.5, 96.6, 89.1 | 67.4, 65.3, 64.7, 81.2, 76.3, 77.3 |
| Long load | 93.4, 83.6, 80.1 | 60.9, 63.8, 66.5 |
| The share of the long load that was saved, and not shed or left unanswered | 41%, 50%, 65% | 78%, 91%, 99.9% |
| Its peak of resident memory, MiB | 290, 296, 312 | 249, 264, 253 |
| A bulk load of 220 MiB, seconds of CPU | 23.9, 27.6, 31.2, 28.2 | 25.2, 26.7, 26.4, 28.9 |

The four cores were saturated in many of these runs. That makes batches larger, and so flatters the slower build.

- **The filter gained less than we expected.** Keys were most of the gets, but a get for an absent key was the cheapest kind. We took a quotient filter because it can grow, where a Bloom filter would need a chain or a new scan.
- **The B-trees take about 60 bytes for each row**, where a skip list takes about 14. They count against the write buffer, so the short load flushes 15% more bytes. The long load showed no difference.
- **A miss can now wait for a batch** of up to about half a millisecond, for an eighth of the time at most. Beyond that share the write thread takes over, as a bulk load needs. We did not time misses beside these writes.

## What lost

| Trial | Without, with, in µs | Why we dropped it |
|---|---|---|
| Prefetches wait until there are 192, or until a committed entry needs one | 66.8, 63.8 | The read then no longer overlaps the commit. Two stories of faults ended in `UNKNOWN`. |
| They also start when a sync ends (d84f2325) | 49.7, 49.6, in three regions | The stories passed, and the gain was gone. |
| A primary makes one entry in 20 ms (`TRIAL_BEAT`) | 57.7, 56.5 | It adds about 10 ms to each commit. Only one leader of five did it, and the others shared its gain, so this understates it. |
| The worker sleeps 4 ms before each iteration (`TRIAL_SLEEP`) | 57.7, 52.8 | Misses would wait, [as they once did](batching-by-load.md). |
| [No write-ahead log for the graph](one-log.md) | 69.3, 62.4 | A recovery would lose more. |

We did not stop the primary from decoding the entry that it has just encoded. All decoding is about 2% of a leader's time, and four fifths of it is the secondaries'.

## What remains

No function has over 5% of the profile, apart from `memmove`, with a tenth. A write becomes five rows of 2 to 2.7 KB together, and RocksDB copies each into its batch, its log and its memtable.
Syncs take a tenth at this rate, flushes 7%, and the readers 12%. The rest is spread over Raft, encoding, allocation, the streams and the sockets.
The trials suggest that larger batches would gain most, and each way to get them that we tried costs latency. [A later entry](fuller-entries.md) makes entries just before the paced packets leave, which costs little.
