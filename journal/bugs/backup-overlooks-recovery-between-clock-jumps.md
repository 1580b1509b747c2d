# A backup in format 9 overlooks a recovery between two jumps of the clocks

**Status: ended**, since [no node serves in formats 8 and 9](../retired-formats.md). Commit d155d02d has its test. Format 10, in which a shard names its history, is not affected. The script is `tools/old_format_backup_overlooks_recovery_between_clock_jumps.py`.

**How it shows.** Every clock is 15 s ahead when a backup begins. The clocks are put right, the shards are recovered from an older copy, and the clocks are then ahead again.
The backup exits with 0, and has none of 60 objects that were acknowledged before it began.

**Cause.** [The tool's bound](backup-overlooks-recovery-below-lost-versions.md) on a new history's first version assumes that its versions have since risen no faster than time has passed.
Here both of its readings are those of a shard whose clocks were ahead throughout, and whose ids and feed have moved on in the usual way.

**Test.** `a_recovery_between_two_times_at_which_the_clock_is_ahead_is_not_ruled_out`, which is ignored.

**Left to try.** Neither of these has been built, and neither is complete. The tool could also bound the version by its own clock, but that fails if the clocks were behind during the recovery.
It could check that the feed's last entry from the start is still there, but a cluster may keep no feed.
