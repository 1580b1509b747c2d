# A crash after a large block made an intact store look damaged

**It is fixed.** An independent test of the core found it. 1d5d46e6 has it too.

**How it showed.** A block moved 40 MiB of links, 1,000 objects were saved, and the server was killed 10 s later. Every shard refused, and after `liana recover` all of those objects were gone. In a cluster every replica had the same flaw, so two kills lost every shard.

**Cause.** If the block had left no row of the feed pending, an empty batch went to the write-ahead log. RocksDB gives that the next sequence number without using it up, and the block's [ingested table](../../server/node/src/disk/rocks/large_batch.rs) then took the same number.
At the next start, [the inspection](../../server/node/src/disk/rocks/format/wal.rs) expected the batch to begin after the table, and took it for a break in the log.

**Fix.** The inspection accepts an empty batch at any number between the last batch and the tables that follow it, so the logs that are on disks already open whole. It still demands that the next real batch follows without a gap.
And the engine logs no empty batch, whoever asks for one, since the previous release would fail on it after a rollback. It deletes an unused key instead.

**What failed.** To skip the write altogether broke a test of repairs: an empty write is also how an error of a compaction is noticed.

**Tests.** `empty_batches_around_ingested_tables_do_not_break_the_write_ahead_log`, `no_batch_is_logged_empty`, and `store/kill_after_large_block_loses_store.py`.

**Cost.** None that can be measured.
