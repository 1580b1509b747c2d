# A restore counted a stop of the cluster against TTLs

**It is fixed.**

**Found by** an independent test of the fixes of backups.

**How it showed.** The server and its backup were stopped, and the backup returned later than the server. A restore of a moment in between lacked an object that had been served for ten seconds more.

**Cause.** A shard's age at a moment between two rows was the first row's, plus the wall time since. That includes the stop, in which the age stood still.

**Fix.** It is no more than the second row's age, and [the first entry after a stop gets a row](restored-ttl-gains-downtime.md).

**Test.** `a_stop_of_both_the_cluster_and_the_backup_shortens_no_restored_ttl`.

**Cost.** That row. At first we took the second row's age less the wall time until it, which lengthened TTLs if the moment lay before the stop.
