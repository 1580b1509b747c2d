# A backup of a restored cluster overlooked a recovery

**It is fixed** from format 10 on, and is open in the older formats.

**How it showed.** In `backup_overlooks_second_recovery.py`, the shards are recovered from an older copy between the start of a backup and its cut. The backup exited with 0, and had none of 60 objects that were acknowledged before it began.

**Cause.** The tool knew of a recovery only because the ids then begin to follow the clock. In a cluster that has ever been restored or recovered, they do so already.

**Fix.** The tool asks for each shard's history when it begins, and again when it has read everything, and fails if any differs.

**Rejected.** The older formats cannot commit that question. A jump of the ids cannot replace it: ids that have kept up with the clock end where a recovery would put them, and such a cluster could never be backed up.
The nodes' HTTP addresses name the histories in every format, but the tool cannot always reach them. That remains to be tried.

**Test.** `a_backup_of_a_restored_cluster_fails_if_a_shard_has_another_history_by_the_time_of_its_cut` fails without the fix.

**Cost.** An admin command in format 10, and two more log entries on each shard for a backup.

**Review.** The second question came as soon as the tool had its cut, and left out the catalog. So [a backup could lack a link type](bug-backup-lacks-type-after-recovery.md).
