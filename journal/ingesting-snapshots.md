# A snapshot becomes table files

**Problem.** A snapshot's rows went through the receiver's write-ahead log, write buffer and compactions, like any client's write. We had
measured 70 MB/s on an overloaded machine. On a quiet one, 437 MiB arrived at 230 MB/s, so at first there seemed to be nothing to fix.
With 2.7 GiB the rate fell, and the slowest of the clients' writes took over a second, because they share the log and the write buffer with the snapshot.

| Option | Verdict |
|---|---|
| Send the source's own files | Not built. One table holds many shards and several versions of a row, and its keys contain the source's number for the copy. The receiver would also have to parse a peer's file. |
| The source builds a file for the receiver | Not built. It would cross the network compressed, but the source would have to keep the file to resume, and know the receiver's area. |
| Batches, as before | Measured below. |
| **The receiver builds tables from the chunks, and ingests them** | Chosen. The protocol and its resumption stay as they were. |

With 2.7 GiB on a virtual machine of 8 cores, batches gave 158 and 169 MB/s, and tables 311, 318 and 345. The 99th percentile of the clients' writes fell from 1,614 and 557 ms to under 60
(`USERS=300000 CACHE_SHARE=10 SNAPSHOT_RATE=1GiB make measure-rebuild`, in turn). So the default `--snapshot-rate` rose from 32 MiB to 200.

## How it works

Other threads turn chunks into tables of 64 MiB of rows ([chunk_write.rs](../core/store/src/replica/chunk_write.rs)). That work changes nothing in the engine.
The replica has each finished table ingested in order with its batches, and only if it still wants the snapshot. Our first plan let those threads ingest
by themselves, but work that outlived its replica could then have written into an area that had become the live one.
The simulator runs the same code, with an engine whose tables are batches. Under 1 MiB of rows, RocksDB's engine uses a batch too, since an ingestion
holds up the node's writes for three syncs.

## Keeping promise 9

The [inspection](synced-position.md) at a start takes a gap in the sequence numbers for a lost write. We first meant to avoid the gap: RocksDB gives a table no number
if nothing overlaps it. But a running compaction counts as an overlap, and without a number nothing would show that the MANIFEST had lost the table.
So [every ingestion leaves a gap on purpose](../server/node/src/disk/rocks/ingest.rs), and the MANIFEST must explain it.

| What is lost | What shows it |
|---|---|
| Nothing but unsynced writes, in a power cut | Nothing should. The log is synced before the table is ingested, so the table is never ahead of it. |
| The MANIFEST's record of the table | The gap has no explanation, and the table is not listed. The store is salvaged. |
| The log before the table | A synced batch follows each table, so the recorded position is beyond the MANIFEST's. The store is salvaged, since it is not the state after any batch. |
| The whole MANIFEST | The table's number is gone, and its rows count as the oldest. Each transfer takes the next unused area, so that no earlier deletion hides them. |

**The random damage test found one thing that we had missed.** RocksDB's repair tool rejects an ingested table, because it names no column family. A node
that lost its MANIFEST after a rebuild would never have started. The salvage now rewrites such tables first.

**A review found another.** The next area was counted from the spare one, and installing a snapshot makes the old live area the spare. So a replica's second snapshot
went to an area that the first had deleted. In a store with such a deletion, a salvage without the MANIFEST kept 0 of a table's 400 rows. The next area now follows all that are in use.
The numbers wrap round after 256 transfers, and a deletion that compaction has not dropped by then can still hide rows from such a salvage. The original files are kept.

After the first fix, 185 seeds of the test passed (`LIANA_DAMAGE_SEEDS=0..185 cargo test --release --workspace --lib after_tables_were_ingested`). The trials of power cuts now also
cut during a rebuild, and 78 such cuts lost nothing and raised no false alarm (`liana-disk-trials power`, with 40 trials and then 60).

**The simulator found another.** A chunk is now acknowledged later than it arrives. A replica that was damaged in between owed an answer that never came, and its source
waited ten seconds. The primary now orders the snapshot again as soon as it hears from the replica that has taken the place of the damaged one.

## What was left

- RocksDB rewrites a table at the last level once, at low priority, to remove its sequence number. So each byte is still written twice.
- No rebuild was measured with a store larger than the page cache.
- Chunks cross the network uncompressed.
- `--snapshot-rate` is divided equally among a leader's workers, so a single shard moves at one worker's share.
- A transfer starts again if either end restarts.
- If RocksDB begins a new MANIFEST while it runs, which it does at 1 GiB, it forgets which tables were ingested. A crash before the next flush would then cause a needless salvage.
