# The previous release's backup saved nothing once format 12 was finalised

**It is fixed.**

**Found by** an independent test of backups.

**How it showed.** A continuous backup of 0404238f kept running after the finalising, saved nothing, and exited with 0 on SIGTERM.

**Cause.** It cannot decode format 12's rows, and takes that for a passing failure.

**Fix.** A backup names its format in `SHARD.SETTLE`, and a cluster in a later format answers `ERR`. The old program names none, and ends with that error.
The new one continues the place with no gap, while the feed still has the changes.

**Not chosen.** The old program would retry a refusal of `SHARD.CHANGES` for ever. A check in `finalize` would miss a backup that is stopped just then.

**Test.** `the_finalising_ends_a_backup_of_format_11_and_not_a_present_one` sends the old program's command.

**Cost.** A script that sends `SHARD.SETTLE` must add `FORMAT 12`. Through a follower of the old release, each settling takes a second round trip.
