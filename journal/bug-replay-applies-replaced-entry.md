# The replay of a salvaged log applied a write that had never been committed

**Status: partly fixed.** The case below is a known issue. No release had it.

**How it showed.** In a review of [the replay's guards](bug-replay-discards-salvaged-rows.md). A new primary's first entry had replaced its predecessor's last write, and a salvage brought that write back. The replay applied it in the middle of the history,
where it could also have changed the ids and the conditions of acknowledged writes.

**Cause.** The entry that opens a term has no nonce. So the chain of nonces was unbroken with the old write in its place.

**Fix.** A salvaged log is [replayed](../core/store/src/copies/replay.rs) only if each of its terms opens with an entry that has no payload, and the terms rise.

**Test.** `an_entry_that_a_later_term_has_replaced_is_not_replayed` failed without the fix.

**Cost.** None.

**Review.** If the term whose entry was lost had no other entry, the write was still replayed. The copy's failover log says where the earlier term ended, so an entry that is dated after that now prevents the replay.
`an_entry_that_a_term_of_one_entry_has_replaced_is_not_replayed` failed without that.

**What remains.** The failover log may be lost or stale too, or that term's versions may have been ahead of the clock. The log then looks like one whose write was committed, and whose rows the salvage has lost, which is the case that the replay is for.
The copy is listed as unverified. `replay_applies_replaced_entry.py` shows it. The log's header and the rows of ended terms could show some of these cases, and were not tried.
