# The status did not say which leader restarted voters were waiting for

Fixed.

**How it showed.** On real processes, a region's voters restarted while one remote leader was out of their reach. `liana status` said "no primary", and listed every leader as unhealthy except that one. Only the voters' logs named it.

**Cause.** Restarted voters [wait for every leader](former-voters-elect.md#every-leader-must-be-heard). The status named missing connections only between leaders that had no other problem.

**Fix.** It names the leaders that have been out of reach, for ten seconds, of a leader whose shard has no primary, and points to the runbook.

**Test.** The unit test `a_leader_that_restarted_voters_wait_for_is_named_although_it_looks_healthy`.

**Cost.** None.
