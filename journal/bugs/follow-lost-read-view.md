# `liana follow` exited if Liana restarted during its scan

**How it showed.** `follow_exits_when_liana_restarts_in_scan.py` restarted the server during the scan for a `TRUNCATE`.

**The cause.** A read view that is gone gives `ERR`, which the command took for a permanent failure.

**The fix.** A scan that breaks off is a temporary failure, so the command starts again from its checkpoint.

**The test.** `it_outlives_a_restart_of_liana_during_the_scan_for_a_truncate`, in [faults.rs](../../cli/tests/processes/follow/faults.rs).

**The cost.** None.

**Review.** In an independent reviewer's run with kills of Liana, one broke off a scan. The command carried on, and nothing differed.

**Review.** A second reviewer killed Liana ten times, during the copy, the stream and the scan for a `TRUNCATE`. The command carried on, and `--compare` found no difference.
