# A restore gives the wrong state for a time over which the clock has leapt

**It is fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** A server booted with its clock a day behind, for ten seconds. From then on, a restore of any time in that day exited with 0 and gave the state at the boot, and an undo did nothing. With a clock that was 20 s ahead for 30 s, a restore lacked writes from 14 s before its time.

**Cause.** The full backup after the fall began at the wrong time, and its reach ran on across the correction. A leap ahead was looked for only in the step that holds the next backup's start.

**Fix.** A backup that begins before the end of one which it follows has seen the clock fall. If it then steps over that end by at least as much, it covers only the times after that step.
Before such a fall, the earlier run is searched for a leap ahead. What the cluster's clock has gained on the monotonic one of the backup's machine adds up over the segments, so a bisection finds it.

**Not chosen.** To drop every step that is longer than the monotonic clock shows: a suspended machine has those too, and its times are right. To read every header, which is 43,200 requests for each day.

**What it cannot see.** Both rules need the backups on either side of the fall. The search also needs the backup's machine not to have rebooted since the leap.

**Tests.** `a_servers_clock_that_was_behind_covers_none_of_the_times_over_which_it_has_returned` and `a_clock_that_was_ahead_for_longer_than_its_leap_covers_no_time_since_the_leap`, which fail with the old program. The scripts are `restore_after_clock_fall_gives_later_state.py` and `restore_after_long_clock_leap_lacks_writes.py`.

**Cost.** Nothing unless the place shows a fall, and then some dozens of requests. A stop of the backup that is longer than the fall, and begins just after it, is refused as if it were a leap.
