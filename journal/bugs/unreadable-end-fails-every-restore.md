# An unreadable record of a chain's end failed every restore

**It is fixed.**

**Found by** an independent test of the tools.

**How it showed.** `changes/1-of-1.end` could not be read. No time could be restored, and the backup never became ready.

**Cause.** [The rule for unreadable files](unreadable-file-holds-up-backup.md) left this one out, so it counted as an outage of the store. The backup read it before it replaced it.

**Fix.** It is damaged, as if its checksum were wrong. A restore with `--until` works, one without refuses and lists the times, and the backup's next round replaces the file.
That round counts only if the new file can be read, so a process that can read nothing back still takes no endless series of full backups.

**Test.** `an_unreadable_record_of_a_chains_end_is_damage_and_is_replaced`. Buckets were not tried.

**Cost.** That round takes a second longer.
