# `liana recover` counted probes as changes when it ranked two branches

- **Symptom.** A copy without any write reported 13 changes, which would have [ranked it](recover-recommends-empty-branch.md) above a branch with a dozen acknowledged writes.
- **Cause.** Every command at the end of the log counted, except a barrier. Shards that have restarted probe each other, so a branch is likely to end with probes just after a rollback.
- **Fix.** Only writes, steps of purges, and deliveries that carry writes count.
- **Test.** `a_probe_at_the_end_of_a_log_does_not_count_as_a_change`, which failed without the fix.
- **Cost.** None.
