# A backup left out the links whose inverse a recovery had lost

**How it showed.** After `liana recover`, and before `liana check --repair`, 207 of the 800 links that the cluster served were not in a backup that exited with 0.

**Cause.** A backup saves only the side that orders a link, and assumed that it exists.

**Fix.** If any shard's ids show that it has been recovered or restored, the backup first runs the check of inverses, and fails if that does. Comparing sums of both sides during the copy was rejected: they differ whenever links are being written, and a look at the suspects after the copy would pass a link that was repaired meanwhile.

**Test.** `a_recovery_that_loses_writes_reports_that_and_quarantines_the_other_copies_and_check_repairs_the_inverses`.

**Cost.** Every backup of such a cluster reads it at least twice, with the check's memory of up to 1 GB. After a recovery there is no backup until the repair.

**Review.** An independent reviewer made 12 backups of a restored cluster while links were added, deleted and cleared. None was refused.

**Found later.**

- [A backup lacked a one-sided link that was repaired while it ran](backup-lacks-repaired-link.md)
- [A backup dropped one-sided links that no recovery had caused](backup-drops-other-one-sided-links.md)
