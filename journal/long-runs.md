# Long runs of deleted links, and of taken ids

Two operations walked over millions of rows that were of no use to them. The figures are from a shared machine with a load
average above 100, one run each unless two are given.

## A list after a purge

**Problem.** Deleting a million links leaves a million tombstones in front of the list's remaining rows. RocksDB drops a
tombstone only when a compaction carries it to the last level, and a quiet store runs none. Every uncached page of that list stepped
over them all, on the threads that answer everyone's misses.

| Option | Result |
|---|---|
| Start each scan at the first link in the list's head | Not built. A purge empties the head too, and it does nothing for a gap in the middle. |
| Have the state machine write a range tombstone | Not built. It must know that nothing lives between two deleted links, which takes a scan while applying. |
| RocksDB's `min_tombstones_for_range_conversion` | Not tried. It is new, and it makes readers write deletions. We did not want that beside the repair of damaged tables. |
| Count the skipped tombstones with RocksDB's `PerfContext` | Built, and it counted nothing: the Rust build compiles those counters out. |
| Compact each new file that is three quarters tombstones | **Kept.** It is one option of RocksDB's. A ratio is used and not a count, because settling the outbox also leaves long runs of tombstones. |
| A scan that meets a gap of 32 hidden keys is timed, and a slow one has its range compacted | **Kept** ([tombstones.rs](../server/node/src/disk/rocks/database/tombstones.rs)). It covers what is still in the memtable, and a purge that is mixed with other writes. |

The test adds a million links to one list with `liana dev`, deletes the newest 995,000, and waits 10 s. The first page then took 14 ms, and a page at
offset 1,500 took 13 ms. A minute later that page took 3 ms. Another client's misses had a p99 of 9 ms while the list was read 40 times a second,
against 6 ms before the purge, and none took over 100 ms. A second run, with a load average
of 300 at its start, gave 34, 31 and 8 ms for those pages, and again no late miss.

**What is left.** A purge that is mixed with other writes is found only by a read. The reads in the few seconds before the compaction ends are still slow.

## `OBJ.ADD` after an import

**Problem.** `OBJ.ADD` tried each id above its counter until one was free. After importing three million objects that another cluster had numbered, the
first one read them all, and the leader answered nothing meanwhile.

| Option | Result |
|---|---|
| Let every `OBJ.PUT` raise the counter | One large id would push all later ids past 2^53, where JavaScript loses them. A ceiling only moves the run of taken ids to just above it. |
| Keep a few intervals that cover the taken ids, and never read | With random ids, such as hashes, the intervals grow until they cover everything. |
| After each taken id, jump twice as far | **Kept** ([ids.rs](../core/store/src/state/ids.rs)). It needs no state, and leaves a run of any length in a few dozen reads. |

After `liana import` of 3,000,000 ids from 2^50 on, the first `OBJ.ADD` took 1.6 ms and the second 1.4 ms. The jumps skipped 422,000 free ids.

With 4,096 shards, finding the shard's next id takes about 4,096 hashes. The prefetch and the write share that search, so it is done once. It still shows:
60,000 pipelined `OBJ.ADD`s on one shard cost the leader 6.5 µs each with 20 shards, and 33 µs with 4,096, of which about 13 were the idle shards' ticks.
Removing the search needs ids that carry their shard, which is a change of format.
