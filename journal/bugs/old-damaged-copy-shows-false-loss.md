# A damaged copy could show a false loss after 1,024 terms

- **Symptom.** It was found by reading. A quarantined copy without a position names the primaries in its log, of which one has committed the last change in its feed, or a later one. If all of them came after that change, and the failover log had forgotten them, the shard would have stopped.
- **Cause.** [The rows of ended terms](old-witness-overwritten.md) were asked who had committed that very version.
- **Fix.** They are asked whether one of those primaries has had a term since.
- **Test.** `a_later_primary_vouches_for_a_change_after_the_failover_log_has_forgotten_both`. It tests the state machine alone.
- **Cost.** Before such a copy stops its shard, the rows of the later terms are read.

**Review.** An independent reviewer disabled the fix, and saw its test fail.
