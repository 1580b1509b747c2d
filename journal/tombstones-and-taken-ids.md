# Skipping long runs of tombstones and of taken ids

Two operations walked over millions of rows that were of no use to them. The figures are from a shared machine with a load average above 100. Each is one run, unless two are given.

## Reading a list after most of it was deleted

Deleting a million links leaves a million tombstones in front of the list's remaining rows. RocksDB drops a tombstone only when a compaction carries it to the last level, and a quiet store runs no compactions. Every uncached page of that list stepped
over all the tombstones, on the threads that answer every client's misses.

| Option | Result |
|---|---|
| Start each scan at the first link in the list's head | Not built. A mass deletion empties the head too, and this does nothing for a gap in the middle of the list. |
| Have the state machine write a range tombstone | Not built. It would have to know that no live link lies between two deleted links, which takes a scan while applying. |
| RocksDB's `min_tombstones_for_range_conversion` | Not tried. The option is new, and it makes readers write deletions. We did not want that to interact with our repair of damaged tables. |
| Count the skipped tombstones with RocksDB's `PerfContext` | Built, but it counted nothing, because the Rust build compiles those counters out. |
| Compact each new file that is three quarters tombstones | **Kept.** It is one option of RocksDB's. We use a ratio and not a count, because trimming the outbox also leaves long runs of tombstones. |
| Time any scan that meets a gap of 32 hidden keys, and compact its range if it was slow | **Kept** ([tombstones.rs](../server/node/src/disk/rocks/database/tombstones.rs)). This covers tombstones that are still in the memtable, and deletions that are mixed with other writes. |

The test adds a million links to one list with `liana dev`, deletes the newest 995,000, and waits 10 s. The first page then took 14 ms, and a page at offset 1,500 took 13 ms. A minute later that page took 3 ms. While the list was read 40 times a second, another client's misses had a p99 of 9 ms,
against 6 ms before the deletion, and none took over 100 ms. A second run, with a load average of 300 at its start, gave 34, 31 and 8 ms for those pages, and again no late miss.

One weakness remains. A mass deletion that is mixed with other writes is noticed only when a read meets it, and reads are still slow for the few seconds until the compaction ends.

## `OBJ.ADD` after an import

`OBJ.ADD` tried each id above its counter until it found a free one. After we imported three million objects that another cluster had numbered, the first such command read them all, and the leader answered nothing meanwhile.

| Option | Result |
|---|---|
| Let every `OBJ.PUT` raise the counter | One large id would push all later ids past 2^53, where JavaScript's numbers lose precision. A ceiling on the counter only moves the run of taken ids to just above the ceiling. |
| Keep a few intervals that cover the taken ids, and never read the store | With random ids, such as hashes, the intervals grow until they cover every id. |
| After each taken id, jump twice as far as before | **Kept** ([ids.rs](../core/state/src/ids.rs)). It needs no state, and it gets past a run of any length in a few dozen reads. |

After `liana import` of 3,000,000 ids from 2^50 on, the first `OBJ.ADD` took 1.6 ms and the second 1.4 ms. The jumps skipped 422,000 free ids.

With 4,096 shards, finding the next id that belongs to a given shard takes about 4,096 hashes. The prefetch and the write share that search, so it is done only once. It is still measurable:
60,000 pipelined `OBJ.ADD`s on one shard cost the leader 6.5 µs each with 20 shards, and 33 µs with 4,096, of which about 13 went to ticking the idle shards. To remove the search, ids would have to contain their shard, which is a change of format.
