# A backup lacked a one-sided link that was repaired while it ran

It was found after [an earlier fix](backup-drops-one-sided-links.md).

**How it showed.** In the views, a one-sided link looks like one that was being added. If it was repaired or added again before the suspects were read, the backup exited with 0 and lacked it.

**Fix.** Every backup first looks for such links in views that need no pause, with the same table. A link that passes has been repaired before the cut opens. Saving the suspects instead
would have added writes that are later than their shard's view, such as half of a retype.

**Test.** `a_backup_holds_a_one_sided_link_that_is_repaired_while_it_runs`.

**Cost.** Every backup reads the cluster twice. The first reading writes nothing. [Later](../full-backups.md#reading-once), it came to read only the suspects' lists.

**Review.** The table's unit test fails once a table that is too full is not noticed.

**Review.** After the loss of a disk, another reviewer took backups before, during and after the repair. The first two were refused, and the third had all 800 links that the cluster had served.
