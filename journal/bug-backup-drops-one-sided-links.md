# A backup left out the links whose inverse a recovery had lost

**How it showed.** After `liana recover`, and before `liana check --repair`, 207 of the 800 links that the cluster served were not in a backup that exited with 0.

**Cause.** A backup saves only the side that orders a link, and assumed that it exists.

**Fix.** If any shard's ids show that it has been recovered or restored, the backup first runs the check of inverses, and fails if that does. Comparing sums of both sides during the copy was rejected: they differ whenever links are being written, and a look at the suspects after the copy would pass a link that was repaired meanwhile.

**Test.** `a_recovery_that_loses_writes_reports_that_and_quarantines_the_other_copies_and_check_repairs_the_inverses`.

**Cost.** Every backup of such a cluster reads it at least twice, with the check's memory of up to 1 GB. After a recovery there is no backup until the repair.

**Review.** An independent reviewer made 12 backups of a restored cluster while links were added, deleted and cleared. None was refused.

## One-sided links of other causes

**How it showed.** With a link's ordering side missing, as a wrong `--trust-disk` can leave it, no shard counted as recovered, and the backup exited with 0. A second recovery during a
backup would have passed too.

**Fix.** The copy now looks at the links themselves. It adds each saved side to an invertible Bloom lookup table and subtracts each other side, so that only the one-sided links remain
and can be listed. Those that lack the saved side are read again, as `liana check` reads its suspects. If there are over about 300,000, it runs the whole check.

**Tests.** `a_backup_fails_while_a_link_lacks_the_side_that_would_be_saved` and `exactly_the_links_that_lack_their_saved_side_are_listed_unless_they_are_too_many`.

**Cost.** 12 MiB, one hash for each side of a link, and one `FRESH` read for each link that was being written while the views opened.

## A link that is repaired during the copy

**How it showed.** In the views, a one-sided link looks like one that was being added. If it was repaired or added again before the suspects were read, the backup exited with 0 and lacked it.

**Fix.** Every backup first looks for such links in views that need no pause, with the same table. A link that passes has been repaired before the cut opens. Saving the suspects instead
would have added writes that are later than their shard's view, such as half of a retype.

**Test.** `a_backup_holds_a_one_sided_link_that_is_repaired_while_it_runs`.

**Cost.** Every backup reads the cluster twice. The first reading writes nothing.

**Review.** The table's unit test fails once a table that is too full is not noticed.

**Review.** After the loss of a disk, another reviewer took backups before, during and after the repair. The first two were refused, and the third had all 800 links that the cluster had served.
