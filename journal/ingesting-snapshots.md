# Writing a received snapshot directly to table files

## The problem

A snapshot's rows went through the receiver's write-ahead log, write buffer and compactions, like any client's write. We had measured 70 MB/s on an overloaded machine. On a quiet machine, 437 MiB arrived at 230 MB/s, so at first there
seemed to be nothing to fix. But with 2.7 GiB the rate fell, and the slowest of the clients' writes took over a second, because they share the write-ahead log and the write buffer with the snapshot.

## The options

Each copy of a shard is stored under its own numbered *key prefix*, and a snapshot is received under a spare prefix.

| Option | Verdict |
|---|---|
| Send the sender's own table files | Not built. One table holds many shards and several versions of a row, and its keys contain the sender's key prefix. The receiver would also have to parse a file that came from a peer. |
| The sender builds a table file for the receiver | Not built. The file would cross the network compressed. But the sender would have to keep the file in order to resume, and would have to know the receiver's key prefix. |
| Write batches, as before | Measured below. |
| **The receiver builds tables from the chunks, and has RocksDB ingest them** | Chosen. The protocol, and the way in which a transfer resumes, stay as they were. |

We alternated the last two options with 2.7 GiB, on a virtual machine of 8 cores (`USERS=300000 CACHE_SHARE=10 SNAPSHOT_RATE=1GiB make measure-rebuild`).

| | Batches, two runs | Tables, three runs |
|---|---|---|
| Rate of the rebuild | 158 and 169 MB/s | 311, 318 and 345 MB/s |
| 99th percentile of the clients' writes | 1,614 and 557 ms | under 60 ms |

So we raised the default `--snapshot-rate` from 32 MiB to 200 MiB a second.

## How it works

Background threads turn chunks into tables of 64 MiB of rows ([chunk_write.rs](../core/store/src/replica/snapshot/chunk_write.rs)). That work changes nothing in the storage engine. The replica then has each finished table ingested, in order with its own
batches, and only if it still wants the snapshot. Our first plan let the background threads ingest the tables themselves. But work that outlived its replica could then have written under a key prefix that had meanwhile become the live copy's.

The simulator runs the same code, with an engine that represents a table as a batch. For less than 1 MiB of rows, the RocksDB engine uses a batch too, since an ingestion holds up the node's writes for three syncs.

## Detecting the loss of an ingested table

Promise 9 forbids a silent loss. [The inspection at each start](synced-position.md) takes a gap in the write-ahead log's sequence numbers for a lost write, and an ingested table that uses a sequence number leaves such a gap. At first we meant to avoid the gap,
since RocksDB gives a table no sequence number if nothing overlaps it. But a running compaction counts as an overlap. And without a sequence number, nothing would show that the MANIFEST had lost the table.
So [every ingestion leaves a gap on purpose](../server/node/src/disk/rocks/ingest.rs), and the inspection requires the MANIFEST to explain each gap.

| What is lost | How the inspection notices |
|---|---|
| Only unsynced writes, in a power cut | It must notice nothing. The log is synced before the table is ingested, so the table is never ahead of the log. |
| The MANIFEST's record of the table | The gap has no explanation, and the table is not listed. The store is salvaged. |
| The part of the log before the table | A synced batch follows each table, so the recorded synced position is beyond the MANIFEST's position. The store is salvaged, since its state is not the state after any one batch. |
| The whole MANIFEST | The table's sequence number is gone, so its rows count as the oldest. Each transfer takes the next unused key prefix, so that no earlier deletion hides those rows. |

## Three bugs that we had missed

**The test that damages random files found the first.** RocksDB's repair tool rejects an ingested table, because such a table names no column family. So a node that lost its MANIFEST after a rebuild would never have started. The salvage now rewrites such tables first.

After that fix, 185 seeds of the test passed (`LIANA_DAMAGE_SEEDS=0..185 cargo test --release --workspace --lib after_tables_were_ingested`). The trials of power cuts now also cut the power during a rebuild. In 78 such cuts, nothing was lost and no false alarm was
raised (`liana-disk-trials power`, with 40 trials and then 60).

**A review found the second.** The next key prefix was counted on from the spare one, and installing a snapshot makes the old live prefix the spare. So a replica's second snapshot went to a prefix whose rows the first snapshot had deleted. In a store with such a deletion, a salvage
without the MANIFEST kept 0 of a table's 400 rows. The next prefix now follows all the prefixes that are in use. The numbers wrap round after 256 transfers, and a deletion that compaction has not dropped by then can still hide rows from such a salvage. A salvage keeps the original files.

**The simulator found the third.** A chunk is now acknowledged some time after it arrives. If the replica found damage in between and was replaced by an empty one, the acknowledgment never came, and the sender waited ten seconds. The primary now requests the snapshot again
as soon as it hears from the replica that has replaced the damaged one.

## What was left

- RocksDB rewrites a table at the last level once, at low priority, to remove its sequence number. So each byte is still written twice.
- We measured no rebuild of a store that is larger than the page cache.
- Chunks cross the network uncompressed.
- `--snapshot-rate` is divided equally among a leader's workers, so a single shard moves at only one worker's share of the rate.
- A transfer starts again if either end restarts.
- If RocksDB begins a new MANIFEST while it runs, which it does at 1 GiB, it forgets which tables were ingested. A crash before the next flush would then cause a needless salvage.
