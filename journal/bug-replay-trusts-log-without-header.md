# The replay discarded a recovered shard's rows if its log had lost its header

**Status: fixed**, but for the case below. No release had it.

**How it showed.** In a review of [the replay's guards](bug-replay-discards-salvaged-rows.md). A shard had been recovered once, and a salvage then lost its log's header and brought back entry 1 of the earlier history. The replay dropped every row from before the first recovery.

**Cause.** Only the header said that the log did not begin at the first entry, and a missing header reads as a log that does.

**Fix.** A salvaged copy whose state says that it has had an earlier history is [never replayed](../core/store/src/copies/replay.rs).

**Test.** The story `the_log_of_a_recovered_shard_is_not_replayed_although_its_header_is_lost` failed without the fix.

**Cost.** None.

**Review.** With the position lost as well, the replay still dropped the rows. So a log is now replayed only if no item is older than its first write, which costs one more scan of the items.
`a_log_that_begins_after_an_item_was_written_is_not_replayed` failed without that.

**What remains.** After a first recovery from a copy without a position, a salvage loses both the header and the position, and brings back that entry, and every item that the recovery kept has a version that was ahead of the clock then.
The copy is listed as unverified. This shares a known issue with [the replaced entry](bug-replay-applies-replaced-entry.md), and has no test of its own.
