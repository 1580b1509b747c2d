# A continuous backup lacked the lists that a lost type had got back

**It is fixed.**

**Found by** an independent test of backups.

**How it showed.** After a recovery, `LINK.DEFINE likes NUMBER 1` made 100 links readable again. The backup was ready and verified, but a restore lacked them.

**Cause.** The full backup after the recovery leaves out lists without a name, and they return with no change in the feed.

**Fix.** A reserved number that gets a name is a gap, which starts a full backup. A process that starts compares the catalog with the last one in its segments.
A backup that the previous release has made since such a definition still lacks those lists, until its next full backup.

**Test.** `a_backup_has_the_lists_that_a_lost_type_has_got_back`.

**Cost.** A gap and a full backup after each such definition.
