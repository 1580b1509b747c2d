# The replay discarded a recovered shard's rows if its log had lost its header

**Ended by the rule that [a damaged copy's log is never run](../damaged-logs.md).** The account below, with its tests, is that of d155d02d.

**Status: fixed**, but for the case below. No release had it.

**How it showed.** In a review of [the replay's guards](replay-discards-salvaged-rows.md). A shard had been recovered once, and a salvage then lost its log's header and brought back entry 1 of the earlier history. The replay dropped every row from before the first recovery.

**Cause.** Only the header said that the log did not begin at the first entry, and a missing header reads as a log that does.

**Fix.** A salvaged copy whose state says that it has had an earlier history is [never replayed](../../core/store/src/copies/replay.rs).

**Test.** The story `the_log_of_a_recovered_shard_is_not_replayed_although_its_header_is_lost` failed without the fix.

**Cost.** None.

**Review.** With the position lost as well, the replay still dropped the rows. So a log is now replayed only if no item is older than its first write, which costs one more scan of the items.
`a_log_that_begins_after_an_item_was_written_is_not_replayed` failed without that.

**Second review.** The rows were still dropped if their versions had been ahead of the clock. Such a log has an opening entry at index 2, so a log that begins so is now replayed only if its header has reached that entry's term.
`a_log_that_a_recovery_has_begun_is_not_replayed_although_its_items_were_ahead_of_the_clock` failed without that. The cost is that a log whose first primary wrote nothing is not replayed once its header is lost.

**What remains.** The first recovery, from a copy without a position, hears of none of the earlier history's later terms, and every item that it keeps is ahead of the clock. A salvage then loses the position, and brings back the first entry and a header with such a term.
The copy is listed as unverified, and `replay_trusts_header_of_earlier_history.py` shows the case. Declining every log that begins so and lacks its position would close it, but would lose a whole shard after far less bad luck.
