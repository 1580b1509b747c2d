# A restore brings back links to a purged object

**It is fixed.**

**Found by** an independent test of backups.

**How it showed.** With no fault, users liked posts under `EXISTS`, the posts were purged, and a continuous backup took its full backup meanwhile. A restore kept 9 or 10 of those likes for good.

**Cause.** An isolated block can set a link's inverse first. The post's view had that inverse and the purge, and the user's view lacked the link, which came from the changes instead.
A moment ignored every purge that had begun before the views, since the full backup leaves out the links that those have found. The purge's own delete would have made up for it, had the restore read that far.

**Fix.** A moment also follows the purges that are in the full backup, for the links of isolated blocks alone. The changes start before the views, so they have such a purge's beginning and every link that it has spared.
To make sure of that, a full backup now settles every shard before its cut. A block that is late for the cut was then decided after the changes began, and so was any purge that has found its inverse.

**Existing backups** are mended too, unless the block's commit was on its way all the time from the checkpoint at which the changes start until the cut. A round of the backup nearly always lies between the two, and settles every shard.

**Not chosen.** To record those links in the manifest, which would have mended no existing backup. To follow such purges for all links, which would bring the guesses of format 11 to links that the full backup has judged exactly.

**Tests.** `so_does_a_moment_whose_full_backup_has_the_purge_and_lacks_the_link`, which fails with the old program, and `restore_revives_links_of_purged_object.py`. The settling has no test of its own.

**Cost.** One more log entry on each shard for each full backup, and its round trip.
