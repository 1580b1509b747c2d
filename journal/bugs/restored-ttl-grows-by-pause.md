# A restored TTL of format 11 grew by the backup's pause

**It is fixed.** A restore refuses the moments that cannot be told.

**Found by** an independent test of [the fix for clocks that jump](restore-expires-by-wall-clock.md), which had caused it.

**How it showed.** After a stop of 21 s, a restored object had 29 s in place of 4 s. The previous release gave 4 s.

**Cause.** Format 11 has no ages, and the restore counted no long step between two rounds, since it might be a jump of the clock. It also added four seconds of slack.

**Fix.** A segment records the monotonic clock of the backup's machine, with the boot's id, and a step counts as far as that clock confirms it.
A change is placed within its step by its own time, so the slack is gone. A step in which [a primary has changed](restore-counts-partition.md) has no reading, because that shard's age may have stood still.

**Tests.** `a_stop_of_the_backup_lengthens_no_restored_ttl_in_format_11`, `a_stop_of_both_the_cluster_and_the_backup_shortens_no_restored_ttl`.

**What cannot be told.** A pause is not counted if the program of 0404238f saved it, if the backup went on from another machine or boot, or if a primary changed during it. No restore can count it, since each case has a twin that leaves the same files:

| What happened | Its twin, in which the age has not risen |
|---|---|
| The backup paused for 15 s, with no common monotonic clock. | All clocks jumped by 15 s between two rounds. |
| The backup paused for an hour, and a primary was handed over. | The shard had no primary for that hour. |

A row of format 11 has a wall time, a version that follows that time, and a log index. The index cannot tell the twins apart, since entries that leave no row come at any rate.
To count the pause would purge the twin's live objects, and nothing may expire early, while a fault may delay an expiry. Format 12 has the ages.

We also counted a pause as far as changes had been made all along it, and took that back: an independent test showed that one shard's changes then vouched for another's outage.

**The refusal.** Such a step is now a *pause*. An object with a TTL from before it is a guess at any moment after its start, unless it has expired even without the pause. A restore then refuses, and an undo that would write the object does too. `--inexact` gives the old result.
The nearest exact moments are found by trying: backwards from the pause's start, and forwards from the next full backup or the objects' expiry. Each is downloaded and replayed again, since an earlier moment can have other such objects, and a moment that is named must not be refused.
To refuse every backup with a pause would have been simpler, but most have no TTLs at all. `a_moment_of_format_11_is_refused_if_a_ttl_spans_a_pause_that_cannot_be_counted` tests it.

**Cost.** About 15 bytes in a segment.
