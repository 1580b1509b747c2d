# `liana changes --from snapshot` never finished behind a slow reader

**Who found it.** An independent test of the clients.

**How it showed.** At 300 lines a second, it began again three times in six minutes, and finished no shard.

**The cause.** Several shards were scanned in one task. While the output blocked that task, the others' requests ran out of time.

**The fix.** It scans one shard at a time, so no request is in flight while it prints.

**The test.** `a_snapshot_scans_one_shard_at_a_time`, in [changes.rs](../../cli/tests/processes/changes.rs). It checks the order of the scan, since a reader that paused once for 13 s did not show the bug.
The original case now prints its 68,000 objects once each, in 227 s.

**The cost.** A snapshot for a fast reader takes longer, which we have not measured. A reader that was slower still needed [a further fix](export-fails-behind-slow-reader.md).
