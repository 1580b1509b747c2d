# A read error that passed was taken for permanent damage

- **How it showed.** One failed read of the write-ahead log at a start, or a tenth of a second of failed reads of a table, lost every shard of a standalone server
  (`one_read_error_truncates_the_log.py`, `passing_read_errors_drop_tables.py`).
- **Cause.** The first `EIO` ended a log, or became zeros in the patched copy of a table. The same held for `CURRENT`, the synced position, the identity, the saved config and the token keys.
- **Fix.** All of those reads go through `bad_sectors.rs`. A sector is bad only if it has failed for 30 seconds, and another file can then be read from the disk. A file of 64 KiB or more of which no part can be read is never given up. A read error in the copy that a repair is
  building is a failure of the disk, and never leads to a dropped table or a salvage.
- **Tests.** `read_errors_that_pass_lose_nothing`, and the unit test in `bad_sectors.rs`.
- **Cost.** A sector that is really bad delays a start, or stops the node's writes during the repair, for 30 seconds each time that it is read.
  A large file that is unreadable throughout, and for good, keeps its node out of service until an operator moves it away.

**Review.** An independent reviewer made a small table fail for 40 seconds, which [lost its rows](long-read-error.md). That is fixed.
