# Keeping RocksDB's write-ahead log beside the Raft log

## The problem

A write of 305 bytes costs each replica about 5 KB of disk. Half of that is RocksDB's write-ahead log, which holds the command once as a Raft entry, and then its effects again.
We wanted the Raft log to be the only log, and 2.2 KB. One condition was fixed beforehand: under equal damage, a recovery must lose no more than it does today.

We parsed 24 MB of a real log, which is about one memtable's worth, at the end of the long load of [the cost of a write](write-cost.md#how-we-measured). The tables' bytes come from the MANIFEST of the same run.

| Bytes for a write | |
|---|---|
| Log: Raft entries | 427 |
| Log: rows of the feed, and objects | 341, 258 |
| Log: list heads, the first time that each appears | **1,018** |
| Log: list heads, the later times | 441 |
| Log: link rows, `ONCE` keys, the outbox, cursors and counters | 188 |
| The graph's flushes and compactions | 1,043 and 1,002 |
| The feed's | 332 and 443 |
| The Raft logs' | 88 |

## Why a log of commands loses more

A like's entry holds one link, and its effect is computed from the list's old head. Suppose that a node crashes, that the block with that head is bad, and that no better copy exists.
Today the new head is in the write-ahead log, whole, and `liana recover` keeps it. The test `a_row_that_was_rewritten_since_the_last_flush_survives_a_crash_and_the_loss_of_its_block` shows that.
With only commands, the list's other links are gone. Recording each write's version and result would spare the recovery from [deciding anything again](damaged-logs.md), but would not bring those links back.

So the log needs a whole image of each head the first time that it changes after a flush, as PostgreSQL's full-page writes are. We had guessed that hot lists would make such images rare.
They are 70% of the heads' bytes: a memtable lasts for about 10,000 writes, and 84% of the heads in that log were there for the first time.

## The options

| Option | CPU for a write, µs | Bytes | Under damage |
|---|---|---|---|
| **Keep RocksDB's log** | 60.9, 63.8, 66.5 | 4,755, 4,960, 4,924 | |
| raft-engine 0.4.2, the feed in a plain file, and no log for the graph (`TRIAL_LOG` at f5781d4e) | 60.3, 57.7, 60.1 | 2,567, 2,651, 2,636 | loses more |
| That, with first images and outcomes; not built | between the two | about 3,800 | the same |
| Compress the log; tried only with `zstd -1 --long=24` on its files | about 13 more | about 1,100 fewer | the same |

Those are alternating runs of the long load. Side by side in five regions, the trial took 62.4 µs against 69.3, and 1,383 bytes against 2,888 with almost no compaction.
It cannot recover, never syncs or trims the feed's file, and never purges raft-engine's, so its savings are upper bounds.

**We kept the log, and missed the target.** The design that meets the condition would save about a fifth of the bytes and under a tenth of the CPU, and even the unsafe one stays above 2.2 KB.
For that it would replace the inspection, the repair and the salvage, which all rest on one ordered log, and every folder would need a conversion in both directions.

raft-engine itself worked at the first attempt. But its only recent release predates the fix for a panic in its reads, and it brings about twenty more crates, with a second `prometheus` and a second `syn`.

## Where bytes could still be saved

None of these is built or timed.

- **Shorter heads for long lists.** They are 665 of the heads' 1,459 bytes, and their links have rows of their own anyway. A miss that wants more links than the head has would then need a scan.
- **The feed in files of its own** would save its 341 bytes of log and 443 of compaction. A recovery empties the feed anyway, so the condition does not stand in the way. But a crash would leave the feed behind the graph, unless each sync covered both files.
- **A larger memtable** makes flushes rarer. These leaders had 256 MiB, and so write buffers of 21 MiB. First images would be rarer too, so the question is worth asking again for much larger buffers.
