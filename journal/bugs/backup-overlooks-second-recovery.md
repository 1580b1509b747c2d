# A backup of a restored cluster overlooked a recovery

**It is fixed**, in every format.

**How it showed.** In `backup_overlooks_second_recovery.py`, the shards are recovered from an older copy between the start of a backup and its cut. The backup exited with 0, and had none of 60 objects that were acknowledged before it began.

**Cause.** The tool knew of a recovery only because the ids then begin to follow the clock. In a cluster that has ever been restored or recovered, they do so already.

**Fix.** The tool asks for each shard's history when it begins, and again when it has read everything, and fails if any differs.

**The older formats** cannot commit that question (`old_format_backup_overlooks_second_recovery.py`). There [the tool](../../tools/data/src/backup/histories.rs) notes each shard's version and last id when it begins.
A recovery moves both the last id and the start of the feed past that version, so at the end one of them must still be behind it. Ids that have not changed also do, and so do ids that an import has put ahead of the clock and that have risen no faster than it.
Otherwise the backup fails. This asks only what the last release can answer.

**Rejected.** The ids alone: those that have kept up with the clock end where a recovery would put them, so such a cluster could never be backed up. The feed alone: a cluster may keep none.
The nodes' HTTP addresses name the histories in every format, but the tool cannot always reach them.

**Test.** `a_backup_of_a_restored_cluster_fails_if_a_shard_has_another_history_by_the_time_of_its_cut` fails without the fix.

**Cost.** An admin command in format 10, and two more log entries on each shard for a backup. Before format 10, a whole backup of a restored cluster fails if a shard's ids and the start of its feed
both pass the time at which it began. That takes adds at nearly the highest pace, or just after the restore, and a feed that is off or shorter than the backup.

**Review.** The second question came as soon as the tool had its cut, and left out the catalog. So [a backup could lack a link type](backup-lacks-type-after-recovery.md).

**Review** of the older formats. [A recovery below the lost versions was overlooked](backup-overlooks-recovery-below-lost-versions.md). In formats 8 and 9, backups under a load of adds all succeeded:
of a new cluster, of one with ids above 2^60, of each just after a restore, and of the second just after a recovery.
