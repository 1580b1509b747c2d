# A backup of a restored cluster lacked a link type after a recovery

**It is fixed.** In the older formats the tool [goes by the catalog's last id](backup-overlooks-second-recovery.md).

**How it showed.** In `backup_lacks_link_type_after_recovery.py`, the cluster is recovered from an older copy after a backup has read its rows. The backup exited with 0, and its manifest lacked the type of one of its links.

**Cause.** The tool compared the shards' histories as soon as it had its cut. But it reads the link types last, and from the catalog, whose history it never asked for.

**Fix.** It compares the histories after its last read, and includes the catalog's.

**Test.** `a_backup_fails_if_the_catalog_has_another_history_by_the_time_that_the_link_types_are_read`, which failed without the fix.

**Cost.** A backup that a recovery has spoiled fails only at its end. One that meets a recovery after its cut now fails even if it is whole, as in a cluster that was never restored.

**Review.** Nothing was found in format 10. Nothing is read after the last question, which is a commit, so no stale follower can answer it. The link types come from a follower that has just committed to the catalog.
A shard that named no history at the start, as when format 10 is finalised during the backup, was not checked at all. It is now checked as in the older formats. The script was run again, and held.

**Review.** On real processes, that backup fails in format 10, and also in format 9.
