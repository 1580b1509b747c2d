# A restored TTL gained the time before a stop of the cluster

**It is fixed.**

**Found by** an independent test of the tools.

**How it showed.** In format 12, the backup was stopped, and 25 s later the server. A restore of the moment before that gave an object 30 s in place of 5 s.

**Cause.** The age had stood still somewhere between two rows, and [the restore](restore-counts-downtime.md) had to assume the earliest place.

**Fix.** If an entry's time has outrun its age by over 100 ms, and the shard has a deadline ahead, the entry gets a row. So the age keeps up with the time after each row, until it reaches the next row's.

**Test.** `a_stop_of_the_cluster_after_the_moment_lengthens_no_restored_ttl`. Without the new row, `a_stop_of_both_the_cluster_and_the_backup_shortens_no_restored_ttl` fails.

**Cost.** A row after each outage. An idle shard has an entry only every 20 s, and a restart forgets the time since the last. The restore counts as the restarted cluster does.
