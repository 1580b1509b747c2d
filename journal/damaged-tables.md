# One bad block in one tree

**Problem.** All of a node's shards share one RocksDB tree. When a compaction meets a bad block, RocksDB stops all writes, and a range
delete does not remove the block, because the compaction must read it to drop it. So we discarded the whole store, and three flipped
bits on three nodes emptied a cluster. We needed damage to cost only the shards that it touches, while the others stay in their groups.

## The layout

A column family for each shard would confine damage by construction. But the shards share one budget for write buffers.

| Column families | Rows written a second | Size of a flush | Time to create |
|---|---|---|---|
| **1** | **229,000** | 54 MiB | 26 ms |
| 20 | 161,000 | 6 MiB | 47 ms |
| 4,096 | 95,000 | 27 KiB | 5.9 s |

Each run wrote rows of about 100 bytes to random shards for 15 s, with 96 MiB of write buffers. With 4,096 families it had left 845 tables by then.
Every figure on this page is from one run, on a machine that others were using heavily:
`cargo test --release --workspace --lib measurements -- --ignored --nocapture --test-threads 1`.

We want thousands of shards on a node to be cheap, so **we kept one tree**, and had to find a way to get a bad block out of it.

## Removing the block

| Option | Verdict |
|---|---|
| Turn off `paranoid_checks`, so that a failed compaction does not stop writes | It also ignores failed flushes, and skips a write-ahead log that cannot be opened. Rejected from reading the source. |
| Copy the readable rows to a new store, behind a cursor | Our first plan. Copying 1 GiB took 14 s with no throttle, so 200 GB would take most of an hour and twice the space. Every read and write would be routed by the cursor, while the old tree could not compact. |
| Rewrite the table's range of keys, and then delete the table | RocksDB cannot delete a table at level 0, and such a table spans every shard. |
| **Overwrite the block with an empty one, in a copy of the table** | Chosen. In the same store it took 0.9 s for a table of 129 MiB, and lost about 20 rows of one shard. |

A patch is a block with no entries, or a filter that matches everything, and its
checksum. Offsets and sequence numbers stay as they were, and the table compacts like any other. The lost rows lay between the last key before the
block and the first key after it. Older versions of them may survive deeper in the tree, so that range is saved in the store, and refuses reads
until a batch clears it. A table whose footer, properties, range tombstones or top-level index is bad is removed, and its whole range is lost.

Because the repair is quick, whoever meets the damage does it on the spot, and there is no half-repaired state to reason about. The engine
stops the running instance, opens a new folder of hard links with the patched copy, and renames it into place. Writes wait for that; reads do not,
unless they meet the damage. Open snapshots stay on the old instance. With no damage, a get pays for one lock and one look at an empty list.
In four rounds of cached gets, that was 1.40 to 1.82 µs through the engine, against 1.37 to 1.46 µs from RocksDB directly.

**What this costs us.**

- We depend on RocksDB's table format and on the wording of its checksum error, which gives the block's offset and size. If a new release
  changes the wording, a bad block costs its whole table, and the tests fail.
- RocksDB's check that a compaction read as many rows as its tables claim is off, since a patched table has fewer.
- A table at level 0 spans every shard, so if it is missing or truncated, every replica of the node is rebuilt.
- A snapshot that is older than the repair still has the bad block. A scan of it can fail just outside the lost range, because a seek reads
  the next block of every table.
- A bad block whose rows are all obsolete still costs its shard a rebuild. The engine cannot tell which keys the block held.

## The scrub

A scan of the store would skip shadowed blocks and be served from caches. So the scrub opens each table alone, as a read-only database with a MANIFEST
written for the purpose, and reads it with direct I/O where that is permitted. The patch uses the same means to find the keys around a bad block.
A pass over 1 GiB took 2.4 s of CPU, so the default rate of 8 MiB a second takes about 2% of a core while a pass runs. A bad filter that is not
partitioned goes unreported, because RocksDB does without it and no row is at risk.

## What went wrong on the way

- An old instance that closes after its folder was replaced finds that its MANIFEST has changed, and writes a new one, over the live store.
  We saw that in the source in time. Each instance now reaches its folder through a file descriptor.
- The list of lost ranges was first only synced to the write-ahead log. A test that damages random files then damaged that log too, and the patched
  table outlived the list, so rows read as absent. We flushed the list to a table, and the test removed that table along with the MANIFEST's
  last edit. The repair now also starts a new MANIFEST, so that no state that can be opened has the patch without the list.
- A patch was first all zeros, which RocksDB takes for a block with no restart points. But a get in such a block follows a pointer that
  RocksDB has not initialized. The tests passed for as long as the stack happened to hold a zero there, and crashed after an unrelated change.
  A patched data block now has one restart point and no keys.
- RocksDB's repair tool fails on a table whose blocks have all been patched. The salvage leaves such a table out.

After those fixes, 1,200 seeds of that test passed. Each makes three rounds of random writes, and of flips, zeros, truncations and deletions
in random files: `LIANA_DAMAGE_SEEDS=1000..1300 cargo test --release --workspace --lib whatever_is_damaged`, and likewise from 3000, 4000 and 5000.
