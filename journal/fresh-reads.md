# FRESH goes through the log

**Problem.** `FRESH` needs a version that covers every acknowledged write. So does a `MAXAGE` that the watermark
does not meet, and a token whose floor comes from a clock that runs ahead.

**Options.**

- *Leases.* They trust clocks, and we promise not to.
- *Raft's read-index.* No fsync. But a duplicated, forwarded request was shown to make a deposed raft-rs leader
  grant a stale index, and it would be a second path to get right.
- *A barrier:* an empty command, committed like any write. The follower then waits for its version, exactly as for
  a token.

**Chosen:** the barrier. It costs what a write costs, but all the reads of one turn share one, and the round trips
between regions dwarf the fsync. The wire format has no read-index message, so that hazard cannot arise.

Every answer then comes off the follower's one stream, so there is no second kind that must not be cached.
