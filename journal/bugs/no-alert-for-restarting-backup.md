# A backup that restarts raises no alert

**It is fixed.**

**Found by** an independent test that followed the manual as a new user.

**How it showed.** A backup that was restarted during an outage of its store saved nothing for 270 s, and no alert fired. Nor did one fire for the gap that a backup found as it started, after a long stop.

**Cause.** Each start reset the lag, and answered enough scrapes to keep `up` at 1. `increase()` does not see a counter whose first sample is 1.

**Fix.** Two gauges say what the rules need: `liana_backup_starting` and `liana_backup_recent_gap`. The rules take their extremes over a range, which outlasts a restart. A process also reports a gap that its predecessor had found, until a full backup has ended it.

| Not chosen | Why |
|---|---|
| To keep trying the store at the start | It mends one cause of restarts, and not a crash or a kill for memory. |
| To count a series that was absent an hour ago | It misses a counter that is 1 both before and after a restart. |

**Tests.** `backup-alerts.test.yml` gives each rule a process that restarts. `the_first_scrape_shows_a_gap_from_before_the_start_and_that_the_process_is_not_ready` fails with the old program. The scripts are `no_alert_while_backup_restarts_in_a_loop.py` and `no_alert_for_gap_found_at_start.py`.

**Cost.** A first full backup of over two minutes raises the new alert beside `LianaBackupLagging`.
