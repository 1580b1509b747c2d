# The replay discarded a recovered shard's rows if its log had lost its header

**Status: fixed**, unless the copy's position is lost as well. No release had it.

**How it showed.** In a review of [the replay's guards](bug-replay-discards-salvaged-rows.md). A shard had been recovered once, and a salvage then lost its log's header and brought back entry 1 of the earlier history. The replay dropped every row from before the first recovery.

**Cause.** Only the header said that the log did not begin at the first entry, and a missing header reads as a log that does.

**Fix.** A salvaged copy whose state says that it has had an earlier history is [never replayed](../core/store/src/copies/replay.rs).

**Test.** The story `the_log_of_a_recovered_shard_is_not_replayed_although_its_header_is_lost` failed without the fix.

**Cost.** None.

**What remains.** It takes a first recovery from a copy without a position, and then a salvage that loses both the header and the position, and brings back that entry. The copy is listed as unverified.
