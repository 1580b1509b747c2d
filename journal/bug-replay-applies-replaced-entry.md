# The replay of a salvaged log applied a write that had never been committed

**Status: fixed**, but for the case below. No release had it.

**How it showed.** In a review of [the replay's guards](bug-replay-discards-salvaged-rows.md). A new primary's first entry had replaced its predecessor's last write, and a salvage brought that write back. The replay applied it in the middle of the history,
where it could also have changed the ids and the conditions of acknowledged writes.

**Cause.** The entry that opens a term has no nonce. So the chain of nonces was unbroken with the old write in its place.

**Fix.** A salvaged log is [replayed](../core/store/src/copies/replay.rs) only if each of its terms opens with an entry that has no payload, and the terms rise.

**Test.** `an_entry_that_a_later_term_has_replaced_is_not_replayed` failed without the fix.

**Cost.** None.

**What remains.** If the term whose entry was lost had no other entry, the log does not show it. The copy is listed as unverified.
