# A backup lacked a link that was retyped over a purged one

**It is fixed**, in every format.

**How it showed.** In `backup_lacks_link_retyped_over_purged_one.py`, a backup exited with 0 and had about half of 200 links, which had been acknowledged before it began.

**Cause.** A backup saves a link from the shard that orders it, and asks the purged list's shard whether it is doomed. A `LINK.RETYPE` between those two views had removed the old type from the one, while the other still
listed the new type as doomed.

**Fix.** From format 10 on, the views are [a consistent cut](backup-fails-blocks.md). The retype's inverse is then either in the purged list's view, or is recorded as late, and the tool takes its link off the doomed ones.

With the pause of the older formats, [the tool](../../tools/data/src/backup/purged_links.rs) notes the pairs of ids that have both doomed links and others in the first views. If the copy leaves out a link of such a pair, and
lacks one of the others, the backup starts again. It fails after three attempts.

**Rejected.** Pausing retypes like blocks would have needed format 10 too, and would have shed them. Saving such a pair from the purged list's shard is wrong if both of its ids are being purged.

**Test.** `a_backup_holds_a_link_that_is_retyped_over_a_purged_one` fails without either part of the fix.

**Cost.** With the pause, a shard that has an unfinished purge is read once more, and those pairs are held in memory. A steady flow of retypes or deletes in such pairs can make the backup fail until the purge ends.

**Review.** The test had failed once on busy cores. Beside 30 busy processes on one core it failed while it added its 20,000 links: a pipeline of 5,000 ended in `UNKNOWN`, which the test did not send again. It now adds them in blocks with `ONCE` keys.
