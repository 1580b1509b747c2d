# A restored TTL of format 11 grew by the backup's pause

**It is fixed,** but for the case under "What is left".

**Found by** an independent test of [the fix for clocks that jump](restore-expires-by-wall-clock.md), which had caused it.

**How it showed.** After a stop of 21 s, a restored object had 29 s in place of 4 s. The previous release gave 4 s.

**Cause.** Format 11 has no ages, and the restore counted no long step between two rounds, since it might be a jump of the clock. It also added four seconds of slack.

**Fix.** A segment records the monotonic clock of the backup's machine, with the boot's id, and a step counts as far as that clock confirms it.
A change is placed within its step by its own time, so the slack is gone. A step in which a shard did not answer has no reading, because that shard's age may have stood still.
Nor has a pause in which a leader has started. An independent test of the fix showed that without this, a stop of both the server and the backup made a restore drop live objects.
A shard that lacks a primary during the pause although its leaders run is not noticed, so that time counts, as it has really passed.

**Tests.** `a_stop_of_the_backup_lengthens_no_restored_ttl_in_format_11`, `a_stop_of_both_the_cluster_and_the_backup_shortens_no_restored_ttl`.

**What is left.** A pause is not counted if the program of 0404238f saved it, or if the backup went on from another machine or boot, or after a restart of a leader.
A clock that jumps by as much leaves the same times in the files, and to count that would purge live objects.

We also counted a pause as far as changes had been made all along it, and took that back: an independent test showed that one shard's changes then vouched for another's outage.

**Cost.** About 15 bytes in a segment.
