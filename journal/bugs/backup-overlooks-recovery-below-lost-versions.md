# A backup in format 9 overlooked a recovery that began below the lost versions

**It is fixed.** Format 10, in which a shard names its history, was not affected.

**How it showed.** In `old_format_backup_overlooks_recovery_below_lost_versions.py`, every clock of a restored cluster is 15 s ahead when a backup begins. The clocks are then put right, and the shards are recovered
from an older copy, with no witness of the lost writes. The backup exited with 0, and had none of 60 objects that were acknowledged before it began.

**Cause.** [The tool](backup-overlooks-second-recovery.md) took ids or a feed that were still behind the shard's first version for proof that there had been no recovery. But this recovery began below that version.

**Fix.** [The backup fails](../../tools/data/src/backup/histories.rs) if a shard's version has gone back. If it has not, a new history's versions have followed the clock since it began. So the ids or the feed
must also be behind the shard's last version less the backup's duration. No two clocks are compared.

**Test.** `a_recovery_that_begins_below_the_lost_versions_is_not_ruled_out`. The script showed the defect without the fix.

**Cost.** With right clocks, the bound is earlier by a few round trips. While a shard's versions are ahead of the clock, they rise more slowly, so the bound is earlier by up to the backup's duration.
A whole backup of a restored or recovered cluster can then fail, if objects are added meanwhile.

**Review.** The unit test fails without the bound, and the script held three times. The tool is [still misled if the clocks jump ahead again](backup-overlooks-recovery-between-clock-jumps.md) during the same backup.
