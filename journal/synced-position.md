# A torn write or a lost one

**Problem.** RocksDB's recovery mode was our only judge of the write-ahead log, and it was wrong in both directions.

- An ordinary ext4 power cut can leave zeros at the log's unsynced end. RocksDB called that corruption, so after 7 of 123 cuts
  `liana serve` would not start, and a leader discarded its store.
- A deleted log, or a flipped bit in the length of a late record, looked like a torn end. Acknowledged writes vanished with no warning.
- We passed `create_if_missing`. With `CURRENT` missing, RocksDB made a new database, and the next start deleted every table.

No recovery mode can be right, because a torn end and a damaged end are the same bytes. What differs is whether they had been synced,
and RocksDB does not record that for its live log.

**Why the tests missed it.** Our simulated power cut shortened each file to its synced length, which is the one kind of tear that
RocksDB tolerates. Our damage was 4 KiB of zeros in the middle of a large file, which is the kind that it always notices. No test
deleted a file, or started a node twice after a failed start.

## Recording the position

After each sync, and before anything is acknowledged, the engine writes the sequence number that the sync covered to two small files.

| A sync of one 1 KB write | Median | 99th percentile |
|---|---|---|
| No record | 1.10 ms | 39 ms |
| Record it and sync the record | 2.53 ms | 69 ms |
| **Record it, and sync the record once a second** | **1.05 ms** | **39 ms** |
| The two writes of that record alone | 3 µs | 13 µs |

These are 3,000 interleaved syncs of each kind, on a virtual disk and a machine that others were using heavily:
`cargo test --release --workspace --lib cost_of_recording -- --ignored --nocapture`.

The lazy record costs nothing that we can measure. It is never ahead of the disk, so a power cut cannot raise a false alarm. It is
exact after a crash of the process. **Its limit:** if a power cut and damage to the last second of the log come together, the loss
looks like a torn end. In a cluster the rule for [a voter that comes back](recovering-voters.md) covers that. A lone server has no such cover.

One lost file costs nothing, since there are two. If both are lost, the store is reported as rolled back: it keeps every row, but nothing
shows that it has them all. The same files say whether a folder ever had a store, so a store that has vanished does not look new.

## Inspecting without opening

The plan was to open the store read-only and compare its last sequence number with the record. Reading RocksDB's source changed that:

- Its reader skips a 32 KiB block of zeros without a report, and can then replay batches from beyond the hole.
- The graph and the Raft log are flushed separately. If the oldest log file is missing, the last sequence number is still right.
- It does not say where the intact part of a file ends, and a torn MANIFEST stops it.

So we read the log format and the MANIFEST ourselves, in about 400 lines, and give RocksDB only what we found intact. Inspecting 20 MiB
of log took 15 ms. A test later gave one more reason: RocksDB's reader loops for ever if the torn end has the type byte of a recycled log.

The MANIFEST needs no record of its own. RocksDB deletes a file only after syncing the edit that makes it obsolete, so a MANIFEST
that has lost a synced edit either lists a file that is gone, or still describes all the data. That also makes it safe to rebuild `CURRENT`.

| What the inspection finds | What the store is told |
|---|---|
| A torn end beyond the synced position, or a missing `CURRENT` | Nothing. |
| The log ends before the synced position | Rolled back: it is the state after an earlier batch. |
| The log ends before writes that some tables already have | Salvaged: the graph and the Raft log no longer agree. |
| No usable MANIFEST, or missing data beside tables that it does not list | Salvaged, by RocksDB's repair tool and a replay of the log. |

A repair never changes a file. It builds a new folder from hard links, and renames that into place once the report is durable in it.

## Wrong guesses

- We expected every damaged log to mean a clean rollback. But the Raft log is flushed every 4 MiB and the graph every 28, so on a busy node
  most of the write-ahead log is needed by the graph alone, and damage there leaves the two at different batches.
- We thought that a missing, empty log file was harmless. RocksDB then numbered the two column families' logs differently, and the start
  after next saw a gap. Random damage found that; the repair now puts an empty file in its place.
