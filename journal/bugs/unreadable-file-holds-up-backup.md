# An unreadable file held up a backup and its restore

**It is fixed.**

**Found by** an independent test of the fixes of backups.

**How it showed.** One file of the newest full backup had a wrong mode. The backup was never ready and took no full backup, and a restore failed although an older backup would have served.

**Cause.** Every failed read counted as an outage of the store.

**Fix.** A file is damaged if three reads in a second fail, while the place's label can be read after each. In a bucket only a denied read counts, since a large file can time out where the label does not.
A chain's `.end` file was [left out of this at first](unreadable-end-fails-every-restore.md).

**Test.** `a_file_that_cannot_be_read_starts_a_full_backup_and_a_restore_passes_over_it`, and `the_lag_rises_until_an_unreadable_full_backup_has_been_replaced`. Buckets were not tried.

**Cost.** An error of one file that passes after a second causes a needless full backup, and for one of the newest segments a gap.
