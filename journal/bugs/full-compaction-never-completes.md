# Every full compaction failed, so erasure was never confirmed

**It is fixed.** An independent test of the store found it.

**How it showed.** With one link type, 30 MiB of feed and a trickle of writes, every pass ended in "some tables were not rewritten". `liana_store_erased_through_timestamp_seconds` stood still, and the whole store was rewritten again after each sixteenth of the interval.

**Cause.** The pass trusted `CompactRange` to rewrite every old table of the last level. RocksDB 11.8 takes only the first run of them, and [the feed's segments](../feed-segments.md) make several runs usual.
Each slice also flushed the memtable and merged level 0 again, which in a store of one level rewrites all of it.

**Fix.** The pass [goes level by level](../../server/node/src/disk/rocks/full_compaction.rs), through RocksDB's internal `RunManualCompaction`. Level 0 is merged once, each level is merged into the next, and at the last level only the tables that are still old are rewritten, run by run.
That call also returns its error, so a failed merge of tables that RocksDB had renumbered can no longer pass for a success.

| Option | Why not |
|---|---|
| `BottommostLevelCompaction::Force` | It rewrites what the same call has just merged, and keeps the merge of level 0 for each slice. Systems other than Linux use it. |
| Repeat `CompactRange` for each old table | One flush and one merge of level 0 for each shard's feed. |
| `CompactFiles` | It gives up if another compaction has a table, so a flood of writes could starve the pass. |

**Tests.** `a_pass_beside_a_trickle_of_writes_ends_and_rewrites_each_row_about_once`, and `limits/full_compaction_never_completes.py`.

**Cost.** One more use of RocksDB's internal headers. Space is freed once the last merge begins, and not from the first slice on.
