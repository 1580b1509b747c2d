# The replay of a salvaged log applied a write that had never been committed

**Ended by the rule that [a damaged copy's log is never run](../damaged-logs.md).** `a_replaced_entry_is_not_replayed_although_every_record_of_its_term_is_lost` stages this case, and passes.
The account below, with its tests, is that of d155d02d.

A first fix had left the case below. No release had it.

**How it showed.** In a review of [the replay's guards](replay-discards-salvaged-rows.md). A new primary's first entry had replaced its predecessor's last write, and a salvage brought that write back. The replay applied it in the middle of the history,
where it could also have changed the ids and the conditions of acknowledged writes.

**Cause.** The entry that opens a term has no nonce. So the chain of nonces was unbroken with the old write in its place.

**Fix.** A salvaged log is [replayed](../../core/store/src/copies/replay.rs) only if each of its terms opens with an entry that has no payload, and the terms rise.

**Test.** `an_entry_that_a_later_term_has_replaced_is_not_replayed` failed without the fix.

**Cost.** None.

**Review.** If the term whose entry was lost had no other entry, the write was still replayed. The copy's failover log says where the earlier term ended, so an entry that is dated after that now prevents the replay.
`an_entry_that_a_term_of_one_entry_has_replaced_is_not_replayed` failed without that.

**Second review.** The log's header and the rows of ended terms record the terms of applied entries, so a log that contradicts either is no longer replayed. That needs no clock.
`the_header_exposes_a_replaced_entry` and `the_row_of_either_ended_term_exposes_a_replaced_entry` failed without that.

**Failed attempt.** Such a log always skips a term, so it was declined unless a record vouched for the entry before the gap. That passed the script. But an election without a winner skips a term too,
and `a_log_that_skips_a_term_is_replayed_with_or_without_the_records_of_its_terms` then lost an acknowledged write. That takes far less bad luck, and would cost every row that the salvage has lost.

**What remains.** The salvage may lose all three records, or leave them from before that term. Formats 8 and 9 have no rows of ended terms. The copy is listed as unverified, and `replay_applies_replaced_entry.py` shows the case. These executions leave the same log:

1. The write at index 3 is committed in term 1, term 2 has no primary, and term 3 begins at index 4. The salvage loses the write's rows.
2. Term 2 replaces that write with its opening entry, and term 3 begins at index 4. The salvage brings the write back.

If the first position survives, its count of changes tells them apart, but only after a trial replay, which was not built. If it is lost as well, nothing does.
