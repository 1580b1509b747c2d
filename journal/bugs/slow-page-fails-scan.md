# `liana check` failed on a slow disk

**How it showed.** With reads of 50 ms in an idle cluster, the check said that a healthy replica could not be reached (`check_gives_up_on_a_slow_disk.py`). Backups and exports use the same scans.

**Cause.** A page took longer to read than its command may last. Each retry began the read again, and the result of the last was thrown away.

**Fix.** A retry takes over the read that is under way, or gets its result, which a leader keeps for five seconds if it was slow. A bound on a page's time was rejected: the check compares
the replicas page by page, so all must end a page at the same row.

**Tests.** `a_retry_takes_over_the_read_of_a_slow_page` and `a_retry_gets_a_page_that_came_too_late_without_another_read`.

**Cost.** A worker may keep 16 more pages. The tools retry a command for 20 seconds, so a page that takes longer still fails them.

**Review.** A reviewer took a backup of the same cluster on the slow disks. It was complete, and took 192 s for 20 MiB.
