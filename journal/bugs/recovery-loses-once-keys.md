# A recovery that loses a key or a placement lets a retry be made again

**Ended by the rule that [a damaged copy's log is never run](../damaged-logs.md).** `a_shard_that_has_lost_a_placement_serves_only_once_no_retry_can_come` stages this case, and passes.
The account below, with its tests, is that of d155d02d.

Its test was `state::tests::once::a_retry_follows_its_first_attempt_after_a_recovery_that_has_lost_the_placement`.

**How it shows.** A key shard has [placed](keyed-add-homed-elsewhere.md) an add with `ONCE` on another shard, and is then recovered from a copy that lacks its keys. A retry is placed on a third shard, so both attempts can be made, although the first one lies on a healthy shard.

**Cause.** A placement is filed among the `ONCE` keys, and a lost key looks like one that was never used. Any other keyed write is made again likewise. The runbook says to check for that after a recovery.

**Failed attempt.** If a copy was unverified, or its keys were unreadable, we had the state machine answer `UNKNOWN` to every key that it did not have, until the lost ones would have expired.
The script's retry then got `UNKNOWN`, and was not placed again. But a fresh key was refused too, for 840 s of the shard's age, on an unverified copy that had lost nothing. Our clients give every write a key, so the recovered shard would take none of theirs for that long.
The prototype kept its deadline in memory. A real one must store it, and have every replica check it for every keyed write. It was not kept, and the outage is the only harm that it showed.

**The two executions.** In one, the lost rows held the key, and the write is a retry. In the other they held another key, and it is a first attempt. The shard gets the same command, and has the same readable rows once the earlier write has left its log.
While the applied part of the log still has that write, a recovery might file its key again. That was not built: the log has no outcomes, and a refused write uses no key.
