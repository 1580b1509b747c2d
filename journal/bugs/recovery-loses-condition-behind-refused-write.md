# A recovery loses a conditional write that followed a refused write to a lost item

**Ended by the rule that [a damaged copy's log is never run](../damaged-logs.md).** `a_condition_that_held_behind_a_refused_write_to_a_lost_object_is_listed` stages this case, and passes.
The account below, with its tests, is that of d155d02d.

Its test was `state::tests::lost_rows::a_condition_that_held_behind_a_refused_write_to_a_lost_object_still_holds`. It is the price of [another fix](recovery-shifts-versions.md), whose bug was worse.

**How it shows.** An entry tries to create an object with `IFVERSION 0`, is refused, and then puts an intact object. A later entry has an `IFVERSION` with that put's version, and is acknowledged.
A copy that has lost the first object applies both entries, and leaves the conditional write out. `liana recover` [says that it may](recover-does-not-list-undecided-writes.md).

**Cause.** The recovery takes the write to the lost object for one that was made, and uses up a version for it. So the put's version is too high.

**The two executions.** An entry at version *v* holds `PUT a IFVERSION 0` and two puts of `b`. The next holds `PUT b IFVERSION v+2`.

1. `a` exists, so its write is refused. The puts get *v*+1 and *v*+2. The condition holds, and the write is acknowledged.
2. `a` does not exist, so its write takes *v*+1. The puts get *v*+2 and *v*+3. The client of the first put names its version, and gets `CONFLICT`.

Once the row of `a` is unreadable, and its last change has left the log and the feed, the copies are the same. The feed cannot help, since its rows are written when an entry is applied, and these entries have not been.

**Rejected.** To let the condition decide, by assuming whichever shift makes it hold, makes the refused write of the second execution.

**Why the earlier fix stays.** Without it, the recovery is wrong whenever the write to the lost item had been made, which is the usual case. It then loses acknowledged writes too, but also makes refused ones, and gives a version that a client knows to other data.
`a_condition_that_was_refused_behind_a_lost_write_stays_refused` is the second execution, and fails without that fix.

**Review.** The two executions hold for the log as it is: no rule of a recovery can tell them apart. They do not rule out a change to the log.
An entry cannot carry its predecessor's outcome, since a primary proposes entries before it has applied the earlier ones. But a client names a version only after some replica has applied that write, and that is nearly always the primary.
So each entry could carry the last version of the entries that the primary has applied since its previous proposal. That would be *v*+2 in the first execution, and *v*+3 in the second. This has not been built.
