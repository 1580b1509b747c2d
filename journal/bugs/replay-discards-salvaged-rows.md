# The replay of a salvaged copy's log discarded readable rows, and undid a deletion

**Status: fixed.** No release had it.

**How it showed.** In a review of [the replay](unverified-copy-ignores-complete-log.md), in two stories.

**Cause.** A recovery from a copy that has lost its position starts the new log at entry 2, with nonce 0. If a later salvage brought back the empty entry 1 of the old log, the log looked complete, and its replay dropped every row from before the first recovery.
And a deletion leaves no item, so a copy with a stale position and a short log did not show that its rows were later than the log.

**Fix.** A salvaged log is [replayed](../../core/store/src/copies/replay.rs) only if its header says that it begins at the first entry, and the feed has no change after the copy's position.

**Tests.** The stories `an_entry_of_an_earlier_history_does_not_make_a_salvaged_log_complete` and `a_replay_does_not_undo_a_deletion_that_a_salvaged_log_lacks` failed without the fix.

**Cost.** Listing such a copy searches its feed once more.

**What remains.** [The header](replay-trusts-log-without-header.md) and the feed can be lost too. The copy is listed as unverified in any case.
