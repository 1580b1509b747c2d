# A courier that had just restarted let a relayed write expire

**Who found it.** The simulator, in rolling restarts under pipelines of dependent writes.

**How it showed.** A link behind a block got `UNAVAILABLE the write was delayed for too long` after under two seconds, just after another region's leader had started again. It had not been made.

**Cause.** Only the leader at which a relayed write's client waits sends it with its own expiry. So a courier delivers nothing while its outbox has such a write. But it learns of one only as it applies it, and takes no note of what it applies while it catches up.
It then delivered the whole backlog with the next row, sooner than the primary did.

**Fix.** A courier stops at any relayed write that it meets in the outbox, as [a new primary does](relayed-write-expires-in-handover.md).

**Test.** The story `a_courier_that_has_just_restarted_lets_no_relayed_write_expire`, which failed without the fix.

**Cost.** None was seen. The primary delivers those rows anyway.

The model cannot see whether a client still waits, so it accepts any early expiry. The clients' own check catches a wrong one, as the planted defect `awaited-relay-expires` shows.
