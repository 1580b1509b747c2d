# Telling a torn write from a lost one

## The problem

We relied on RocksDB's recovery mode alone to decide whether the write-ahead log was intact. That raised false alarms, and it also missed real losses.

- An ordinary power cut on ext4 can leave zeros at the unsynced end of the log. RocksDB called that corruption. So after 7 of 123 power cuts,
  `liana serve` would not start, and a leader of a cluster discarded its store.
- A deleted log, or a flipped bit in the length of a late record, looked like an end that a power cut had torn. Acknowledged writes vanished with no warning.
- We passed `create_if_missing`. When the file `CURRENT` was missing, RocksDB therefore made a new database, and the next start deleted every table.

No recovery mode can be right, because a torn end and a damaged end consist of the same bytes. They differ only in whether those bytes had been synced, and RocksDB
does not record that for the log that it is still writing.

**Why the tests missed it.** Our simulated power cut shortened each file to its synced length, which is the one kind of tear that RocksDB tolerates. Our simulated damage
was 4 KiB of zeros in the middle of a large file, which is the kind that RocksDB always notices. No test deleted a file, or started a node again after a failed start.

## Recording how far the log was synced

After each sync, and before anything is acknowledged, the storage engine writes the RocksDB sequence number that the sync covered to two small files. We call
that number the *synced position*. We measured whether this record must itself be synced each time.

| A sync of one 1 KB write | Median | 99th percentile |
|---|---|---|
| With no record | 1.10 ms | 39 ms |
| Write the record, and sync it each time | 2.53 ms | 69 ms |
| **Write the record, and sync it once a second** (chosen) | **1.05 ms** | **39 ms** |
| The two writes of the record alone | 3 µs | 13 µs |

The figures are from 3,000 interleaved syncs of each kind, on a virtual disk and on a machine that others were using heavily:
`cargo test --release --workspace --lib cost_of_recording -- --ignored --nocapture`.

A record that is synced once a second costs nothing that we can measure. It is never ahead of the disk, so a power cut cannot raise a false alarm, and it is exact after a
crash of the process. **It has one limit.** If a power cut comes together with damage to the last second of the log, the loss looks like a torn end. In a cluster,
[the rule for a restarted voter](recovering-voters.md) covers that case for a minority. It was later [closed](bugs/last-second-lost-silently.md) by syncing the record each time.

Losing one of the two files costs nothing. If both are lost, the store is reported as rolled back: it keeps every row, but nothing proves that no row is missing. The
same files show whether a folder ever held a store, so a store that has vanished is not mistaken for a new one.

## Inspecting the files before RocksDB opens them

Our plan was to open the store read-only, and compare its last sequence number with the record. Reading RocksDB's source showed three reasons why that would not work:

- Its log reader skips a 32 KiB block of zeros without reporting it, and can then replay batches from beyond the gap.
- The graph and the Raft log are separate column families, which are flushed separately. So the last sequence number is still right when the oldest log file is missing.
- RocksDB does not say where the intact part of a file ends, and a torn MANIFEST stops it from opening the store.

So we parse the log format and the MANIFEST ourselves, in about 400 lines, and give RocksDB only the parts that we found intact. Inspecting 20 MiB of log took 15 ms.
A test later gave one more reason: RocksDB's reader loops for ever if the torn end happens to have the type byte of a recycled log.

The MANIFEST needs no synced position of its own. RocksDB deletes a file only after it has synced the edit that makes the file obsolete. So a MANIFEST that has lost a
synced edit either lists a file that is gone, which we notice, or still describes all the data. That also makes it safe to rebuild `CURRENT`.

| What the inspection finds | What the engine reports to the store |
|---|---|
| A torn end beyond the synced position, or a missing `CURRENT` | Nothing, since nothing that was acknowledged is lost. |
| The log ends before the synced position | *Rolled back*: the store holds the state after an earlier batch. |
| The log ends before writes that some tables already have | *Salvaged*: the graph and the Raft log no longer agree. |
| No usable MANIFEST, or unlisted tables that may hold missing data | *Salvaged*, by RocksDB's repair tool and a replay of the log. |

A repair never changes a file. It builds a new folder from hard links, and renames that folder into place once the report is durable in it.

## Wrong guesses

- We salvaged whenever a table was missing and another was unlisted, since a MANIFEST that has lost a compaction's edit looks like that. But any crash during a flush
  or a compaction leaves an unlisted table, and a store's first full compaction follows a start at once. One lost table then cost every shard, and a recovery listed the writes of a complete log instead of running them. If no batch is missing,
  a repair is always right, and the only question is whether a salvage would save more. So we now salvage only if an unlisted table can be opened, and has a row in the
  missing table's column family and range that is no newer than that table. The finished output of an interrupted compaction of such rows looks like that of a lost
  one, so it still causes a salvage, though [now only of that range](bugs/missing-table-costs-every-shard.md). To repair in every case would give up rows that only the unlisted tables have.
- We expected every damaged write-ahead log to mean a clean rollback. But the Raft log is flushed every 4 MiB and the graph every 28 MiB. So on a busy node, most of the
  write-ahead log is needed by the graph alone, and damage in that part leaves the graph and the Raft log at different batches.
- We thought that a missing log file was harmless if it had been empty. But RocksDB then gave the two column families different log numbers, and the start after next saw a gap.
  The test that damages random files found this. The repair now puts an empty file in place of the missing one.
