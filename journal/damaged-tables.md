# Repairing a bad block in a RocksDB table that many shards share

## The problem

All of a node's shards share one LSM tree in RocksDB. When a compaction meets a bad block, RocksDB stops all writes. A range delete does not remove the block, because
the compaction must read the block in order to drop it. So we used to discard the node's whole store, and three flipped bits on three nodes emptied a cluster. We needed
damage to cost only the shards that it touches, while the node's other replicas stay in their Raft groups.

## Why shards do not get their own column families

A column family for each shard would confine damage by construction. But the shards share one budget for write buffers, so more column families mean smaller flushes.

| Column families | Rows written a second | Size of a flush | Time to create |
|---|---|---|---|
| **1** | **229,000** | 54 MiB | 26 ms |
| 20 | 161,000 | 6 MiB | 47 ms |
| 4,096 | 95,000 | 27 KiB | 5.9 s |

Each run wrote rows of about 100 bytes to random shards for 15 s, with 96 MiB of write buffers. By then, the run with 4,096 column families had left 845 tables.
Every figure on this page is from one run, on a machine that others were using heavily:
`cargo test --release --workspace --lib measurements -- --ignored --nocapture --test-threads 1`.

We want thousands of shards on a node to be cheap. So **we kept one tree**, and had to find a way to get a bad block out of it.

## How to remove the bad block

| Option | Verdict |
|---|---|
| Turn off `paranoid_checks`, so that a failed compaction does not stop writes | RocksDB then also ignores failed flushes, and skips a write-ahead log that it cannot open. We rejected this after reading the source. |
| Copy the readable rows to a new store, with a cursor that marks how far the copying has come | This was our first plan. Copying 1 GiB took 14 s with no throttle, so 200 GB would take most of an hour and twice the space. Meanwhile the cursor would have to route every read and write to one store or the other, and the old tree could not compact. |
| Write the table's range of keys again, and then delete the table | RocksDB cannot delete a table at level 0, and such a table spans every shard. |
| **Overwrite the block with an empty one, in a copy of the table** | Chosen. In the same store, this took 0.9 s for a table of 129 MiB, and lost about 20 rows of one shard. |

We call the replacement a *patch*. It consists of a block with no entries, or a Bloom filter that matches everything, together with its checksum. Offsets and sequence numbers stay as
they were, and the patched table compacts like any other.

The lost rows lay between the last key before the block and the first key after it. Older versions of those rows may survive deeper in the tree, and must not be served. So the
engine saves that range of keys in the store, and refuses reads in it until a batch clears it. A table whose footer, properties, range tombstones or top-level index is bad cannot be patched. It is
removed, and its whole range of keys is lost.

The repair is quick, so the thread that meets the damage carries it out at once, and there is no half-repaired state to reason about. The engine stops the running RocksDB instance,
opens a new folder that has the patched copy and hard links to the other files, and renames that folder into place. Writes wait for the repair. Reads do not wait, unless they meet the damage. Open RocksDB
snapshots stay on the old instance.

With no damage, a get pays for one lock and one look at the empty list of lost ranges. In four rounds of cached gets, a get took 1.40 to 1.82 µs through the engine, against 1.37 to 1.46 µs from RocksDB directly.

### What patching costs us

- We depend on RocksDB's table format, and on the wording of its checksum error, which gives the block's offset and size. If a new release changes the wording, a bad block
  will cost its whole table, and our tests will fail.
- We had to turn off RocksDB's check that a compaction read as many rows as its tables claim to have, since a patched table has fewer.
- A table at level 0 spans every shard. If such a table is missing or truncated, every replica on the node is rebuilt.
- A RocksDB snapshot that is older than the repair still has the bad block. A scan of that snapshot can fail just outside the lost range, because a seek reads the next block of every table.
- A bad block whose rows are all obsolete still makes its shard's replica rebuild, because the engine cannot tell which keys the block held.

### A missing table beside its compaction's output

A missing table's rows may be in a table that the MANIFEST does not list. Two faults leave those files: a MANIFEST that has lost a compaction's edit, and a crash during a compaction followed by the loss of an input.
A plain repair would give up rows that only the unlisted table still has, so the repair [salvages that table's range](bugs/missing-table-costs-every-shard.md).

## How the scrub finds damage early

An ordinary scan of the store would skip blocks whose rows have been overwritten, and would be served from caches. So the scrub opens each table alone, as a read-only database with a MANIFEST
that it writes for the purpose, and reads the table with direct I/O where that is permitted. The repair opens a table in the same way, to find the keys on either side of a bad block.

A pass over 1 GiB took 2.4 s of CPU, so the default rate of 8 MiB a second takes about 2% of a core while a pass runs. The scrub does not report a bad Bloom filter that is not partitioned,
because RocksDB does without that filter and no row is at risk.

## What went wrong on the way

- When the old RocksDB instance closes after its folder has been replaced, it finds that its MANIFEST has changed, and writes a new one over the live store's. We saw that in the source
  before it did harm. Each instance now reaches its folder through a file descriptor, and not by the folder's name.
- At first, the list of lost ranges was synced only to the write-ahead log. A test that damages random files then damaged that log too. The patched table survived while the list did not, so the lost rows
  read as absent. We then flushed the list to a table, and the test removed that table along with the MANIFEST's last edit. The repair now also starts a new MANIFEST, so that
  no state that can be opened has the patch without the list.
- At first a patch was all zeros, which RocksDB takes for a block with no restart points. But a get in such a block follows a pointer that RocksDB has not initialized. The tests passed
  for as long as the stack happened to hold a zero there, and crashed after an unrelated change. A patched data block now has one restart point and no keys.
- RocksDB's repair tool fails on a table whose blocks have all been patched. So a [salvage](synced-position.md), which uses that tool, leaves such a table out.

After those fixes, 1,200 seeds of that test passed. Each seed makes three rounds of random writes, followed by flipped bits, zeros, truncations and deletions in random files. The command is
`LIANA_DAMAGE_SEEDS=1000..1300 cargo test --release --workspace --lib whatever_is_damaged`, and likewise for the seeds from 3000, 4000 and 5000.
