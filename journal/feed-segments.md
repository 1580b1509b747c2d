# The feed in segments

## The problem

The feed's rows are never overwritten, but [levelled compaction rewrote each about four times](change-feed.md#a-column-family-of-its-own), and a longer feed would have more levels.
A longer one is needed: at 1,000 writes a second, a shard's 256 MiB last 13 minutes and not a day.

## The options

A write adds about 340 bytes to the feed. The counts are how often those are written, with the write-ahead log.

| Option | Written | What else changes |
|---|---|---|
| As it was | 4.9 times with growing buffers, and about 6 without | |
| Files of our own, outside RocksDB; not built | 1 | A second file in every sync, or a Raft log that is kept until the feed's sync and can rebuild it. That log holds commands, whose effects cannot be computed again. Also a new inspection, repair, salvage, scrub and snapshot, a conversion, and a second disk in the simulator. |
| RocksDB's blob files (`TRIAL_FEED` at 04b7b4f4) | 2.03 | The files took **twice the retention**, since each has rows of every shard, and goes only when compactions have dropped all their keys. A bad checksum names no file, and RocksDB's repair tool ignores them. Earlier releases refuse the MANIFEST. |
| Merge each flush at once, and move it on (options alone, at that commit) | 5.4 | Worse. Tables spanned two shards, or took in a trim, and were rewritten. |
| **Merge 16 flushes into a table for each shard, and move those to the last level** | 3.4 | Nothing: [they are ordinary tables](../server/table-io/src/linux/segments.rs). |

**We chose the last, which misses "written once".** It writes about 800 bytes more than files of our own would, a tenth of a write's total. For that, every rule about syncs and damage stays as it has been tested.
And the result is what backups and trimming want: a file that holds one stretch of one shard's feed.

We also thought of never merging the flushes. But a read would then seek in every one of them, which is 600 tables for a feed of 150 GB, and a quiet shard would keep them all from being deleted.

## What it gains, and what failed

These are the bytes of the feed's tables for each write, from the MANIFEST of `SCALE=256 RATE=12000 THREADS=1 make bench-deep`, with growing buffers in every row.

| | Flushed | Compacted |
|---|---|---|
| No segments (`TRIAL_NO_SEGMENTS` at cd4dc312) | 343 | 983 |
| The first design, at 22df344b | 344, 342, 341 | 775, 761, 761 |
| **Without RocksDB's rewrite of the last level** | 346, 344, 344 | **462, 487, 512** |

So the segments save 0.5 KB of a write's 8. The feed had an eighth of the store's size, and a longer one would gain more.

- **The first design gained a fifth, where its unit test had promised two thirds.** Whenever a snapshot ends, RocksDB rewrites each table of the last level whose rows still have sequence numbers, which a table that was moved does. Our reads take snapshots all the time, and the test took none.
  That rewrite now waits for two days. It is not switched off, because it is what frees the rows that a long snapshot has kept through their trim.
- We first relied on RocksDB to cut the tables, since it avoids spanning a table of the level below. But one table of the last level could hold the end of one shard and the start of the next, and was then rewritten at every merge. A partitioner now cuts between shards.
- **With 4,096 quiet shards, the first design made six times as many files**: 2,286 against 386 for 100 MiB at 1 to 32, and it was too slow to write 200 MiB in the time in which plain levels wrote 300. It cut at any shard once a table had 1 MiB, and it allowed only one level in between.
  Now it cuts only after a shard that has itself given 1 MiB, and moves only a table of one shard. Quiet shards go through the usual levels.

## What follows from it

| | |
|---|---|
| Syncs, and the log's cut | A row is in the same atomic batch as its write, under the same sync. So the feed's synced end is the applied index, and the Raft log cannot be cut beyond it. |
| Trimming | The log still decides, with a range deletion. Its table is moved down at once, which drops whole segments and rewrites at most the one that it ends in. |
| Damage | A bad block costs a range of one shard's feed, and that replica is rebuilt, as before. A lost table now seldom costs several shards. |
| Erasure | The full compaction rewrites the segments with every other table. |
| Snapshots | They carry the rows as before. |
| Conversion and rollback | None is needed. RocksDB empties the old levels in the background, and an earlier release compacts the segments as any tables. |
| Small disks | Under 8 GiB they keep their small steps, and no segments. |
| The simulator | Its engine is unchanged. |
| A standby | It takes finished tables of the feed as of the graph, with no second kind of file. |
| Backups of each shard | They read a shard's changes in order from its own files. They should copy rows and not files, since a segment may hold trimmed rows, and a small one other shards'. |

## Keeping by time, up to a share of the disk

Each entry already carried the retention that its primary chose, so only [that choice](../core/store/src/replica/writes/feed_allowance.rs) has changed.

| Option | Verdict |
|---|---|
| Each replica trims by its own disk | Replicas would answer `TRIMMED` differently, and a snapshot would shorten a feed. |
| The primary goes by its own disk | It needs no message, but fills a smaller disk elsewhere. |
| **Each leader reports one allowance for all its shards, and a primary proposes the lowest** | **Chosen.** It costs a message when the number has changed by an eighth. |

A leader's budget is a quarter of its disk, or half of what its feeds and its room make together. It divides that by max-min fairness, as [the Raft logs](log-retention.md) do.
The feeds count with their tables' size, since a trim frees no room until it has been compacted, and the budget would otherwise fall again after each.

Three things in the first design were wrong, and were found on paper:

- Its budget was the feeds' size *plus* half of the room. That grows until there is no room.
- **A falling allowance could empty the feed.** Whole segments are dropped, and one from a retention of 4 GiB is as large as the whole of 256 MiB. A continuous backup that was a second behind would have had a gap. So the primary adds the excess of its largest segment to what it proposes, and the retention glides down.
- **A feed of a quarter of a disk would have kept a new replica from ever catching up**, if the log moved on faster than the copy. A shard's feed now stops at what a snapshot sends in a minute. To let a replica vote before it has the feed would lift that limit.

A member that has never reported limits nothing, or every restart would trim the feed. One that is away keeps its last word. A member of an earlier release cannot report, so the feeds grow only after the finalising.

**Not built:** a backup cannot yet hold the feed beyond its age, and the weekly rewrite still takes in segments that have no trimmed row.
