# A read error that passed after more than 30 seconds cost a sole voter its rows

- **How it showed.** One small table of a standalone server could not be read for 40 seconds. Every shard was lost, and `liana recover` gave up all 200 objects, although the original could be read again (`long_read_error_costs_rows.py`).
- **Cause.** After [30 seconds](bug-passing-read-errors.md) the error counted as a bad sector. No time is long enough to be sure of that.
- **Fix.** A leader that is some shard's only voter treats a bad sector in a table, a log or the MANIFEST as a failure of the disk. It changes no file, and serves again once the read works.
  Other leaders still give the sector up and fetch the rows from their peers. If they waited too, two bad sectors on two leaders would stop every shard that those share.
- **Test.** `a_sole_voter_gives_up_no_rows_however_long_a_read_fails`.
- **Cost.** A sector that is really bad keeps a sole voter out of service, for all of its shards, until an operator has replaced the file with a copy from `ddrescue`. The zeros in that copy are repaired like any other damage.
- **What remains.** If such an error hits the same rows on every voter that has them, nothing reads the originals in `damaged-*` again.
