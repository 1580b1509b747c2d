# The feed in segments

## The problem

The feed's rows are never overwritten, but [levelled compaction rewrote each about four times](change-feed.md#a-column-family-of-its-own), and a longer feed would have more levels.
A longer one is needed: at 1,000 writes a second, a shard's 256 MiB last 13 minutes and not a day.

## The options

A write adds about 340 bytes to the feed. The counts are how often those are written, with the write-ahead log.

| Option | Written | What else changes |
|---|---|---|
| As it was | About 6 times | |
| Files of our own, outside RocksDB; not built | 1 | A second file in every sync, or a Raft log that is kept until the feed's sync and can rebuild it. That log holds commands, whose effects cannot be computed again. Also a new inspection, repair, salvage, scrub and snapshot, a conversion, and a second disk in the simulator. |
| RocksDB's blob files (`TRIAL_FEED` at fa15b60e) | 2.03 | The files took **twice the retention**, since each has rows of every shard, and goes only when compactions have dropped all their keys. A bad checksum names no file, and RocksDB's repair tool ignores them. Earlier releases refuse the MANIFEST. |
| Merge each flush at once, and move it on (options alone, at that commit) | 5.4 | Worse. Tables spanned two shards, or took in a trim, and were rewritten. |
| **Merge 16 flushes into a table for each shard, and move those to the last level** | About 3 in a unit test. It has not been measured by itself under load. | Nothing: [they are ordinary tables](../server/table-io/src/linux/segments.rs). |

**We chose the last, which misses "written once".** It writes about 700 bytes more than files of our own would, a twelfth of a write's total. For that, every rule about syncs and damage stays as it has been tested.
And the result is what backups and trimming want: a file that holds one stretch of one shard's feed.

We first relied on RocksDB to cut the tables, since it avoids spanning a table of the level below. But one table of the last level could hold the end of one shard and the start of the next, and was then rewritten at every merge: 1.42 times in the unit test.
A partitioner now cuts between shards. Tables under 1 MiB are not cut, and those under 4 MiB wait for more rows, or thousands of quiet shards would make millions of files.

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

**This part is designed, and not built.** Each entry already carries the retention that its primary chose, so only that choice changes.

1. A leader's *budget* is a quarter of its disk, or its feeds' present size plus half of its room if that is less. So an upgrade cannot fill a disk.
2. It turns that into one number, the *allowance* for each shard, by max-min fairness, as [the Raft logs](log-retention.md) do. It tells its neighbours when that has changed by an eighth, in a new message.
3. A primary proposes the lowest allowance among the members that are connected, but never less than today's 256 MiB. `--feed-size` overrides this. A member that has not reported counts for nothing, so that a failover trims nothing.
4. It applies once format 13 is finalised, since an older member reports nothing and may have a small disk.
5. A backup holds the feed by raising the age that the primary proposes, and the allowance still bounds it.

A snapshot then carries up to a quarter of a disk more, so a new replica should vote once it has the graph. And the weekly rewrite could skip a segment that is younger than the feed's age and has no trimmed row.
