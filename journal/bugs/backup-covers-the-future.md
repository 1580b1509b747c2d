# A backup covered the future after a server's clock had been ahead

**It is fixed.**

**Found by.** An independent test of restores.

**How it showed.** A server's clock was an hour ahead for eight seconds. The backup claimed that hour. Our own test also showed that a write which was dated ahead while the backup was stopped was missing from the restore.

**Cause.** The covered time never fell, and nothing checked that a shard's times rise.

**Fix.** A shard's time that goes back is a gap. A reach ends before a leap of the clock once a later reading lies within that leap.

**Test.** `a_servers_clock_that_was_ahead_leaves_a_gap_and_no_covered_future` and `a_write_that_was_dated_ahead_while_the_backup_was_stopped_is_restored` fail with the program of 0404238f.

**A backup that stopped within the leap** at first kept no evidence of it, so those times looked idle once they had passed. Now [the record of a chain's end](lost-end-of-backup-goes-unnoticed.md)
has the time of the backup's machine, which counts as such a later reading. The tests are `a_backup_that_stopped_while_the_clock_was_ahead_does_not_cover_the_time_since` and
`a_full_backup_that_was_taken_while_the_clock_was_ahead_covers_no_time_either`.

If the backup's clock leaps together with the cluster's, and it stops before the correction, nothing can tell. Two slow clocks that are corrected leave the same files, and then those times are rightly covered.
Nor can a cluster that stays ahead for longer than its leap be told from a backup's clock that is behind. In both cases times hold give or take that skew.

**Cost.** Such a correction costs a full backup, and an undo cannot cross it. If the backup's clock falls back by over ten seconds, a longer pause just before its stop is taken for a leap, and `--until` refuses the times since the pause began.
An independent test showed that at first for a clock that had always been slow, so the record now allows for that (`a_pause_of_a_backup_with_a_slow_clock_is_not_taken_for_a_leap`).
