# A read error that passed after more than 30 seconds cost the rows

- **How it showed.** One small table of a standalone server could not be read for 40 seconds. Every shard was lost, and `liana recover` gave up all 200 objects, although the original could be read again (`long_read_error_costs_rows.py`).
  A first fix made only sole voters wait. Three voters whose tables failed for 55 seconds then lost all 200 objects in the same way (`long_read_error_on_every_voter.py`).
- **Cause.** After [30 seconds](passing-read-errors.md) the error counted as a bad sector. No time is long enough to be sure of that, and each voter assumed that the others had the rows.
- **Fix.** A leader [gives up a sector](../../server/node/src/disk/spare_copies.rs) of a table, a log or the MANIFEST only if each of its shards has a majority of intact voters without it. It stops counting as intact before it asks them,
  so they cannot all give up at once. Otherwise it changes no file, and tries again. The same holds if no copy of the synced position, or of the token keys, can be read.
- **Tests.** `a_long_read_error_on_every_voter_loses_nothing`, `a_sole_voter_gives_up_no_rows_however_long_a_read_fails`, `a_voter_gives_up_a_bad_sector_and_is_rebuilt_if_the_others_are_intact`, and the unit test of the rule.
- **Cost.** A sector that is really bad keeps a leader out of service, for all of its shards, while one of those has no intact majority without it. A sole voter, or two voters of three that cannot open their stores, wait until an operator has replaced the file
  with a copy from `ddrescue`. The zeros in that copy are repaired like any other damage. Leaders must reach each other's HTTP addresses, and the health report has one more field.
- **Not chosen.** Reading the kept originals again, once every voter has given up. Compactions erase the sequence numbers that say whether such a row is the newest.
- **What remains.** A leader of an older release gives up without asking.

**Review.** The script was run again. The handshake was read for a leader that gives up between another's question and its report, and for repairs that run outside the write lock. Neither can happen.

**Further review.** On a standalone server, a reviewer made each kind of file unreadable for 68 s, at a start or under writes, and with a kill in between: one table, all tables, the log, the MANIFEST, `CURRENT`, the options, the synced position,
the token keys, the evidence, the identity, and all at once. In all 24 runs every acknowledged object was there afterwards. A start that waits for such a file [did not heed SIGTERM](stuck-leader-ignores-sigterm.md), which is fixed. Unreadable identity files [were overwritten](read-errors-replace-identity.md), which is fixed.
