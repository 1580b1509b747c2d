# Each failed attempt at a long replay left another scratch copy on the disk

**Status: fixed.** No release had it.

**How it showed.** In a review of [the long replay](long-salvaged-log-not-replayed.md), on real processes. Two attempts on a disk that filled up, or two kills, left two partial copies. No copy can be discarded while its shard is lost, so each attempt needed more room than the last.

**Cause.** Every attempt took a fresh number, and nothing told an earlier scratch copy from a salvaged one.

**Fix.** [The inventory](../../core/store/src/copies/inventory.rs) records the source of a scratch copy, and the next attempt from that source uses it again. It does so only if the log can still be replayed, since the scratch copy may otherwise be the last with some row.

**Tests.** `a_replay_that_is_repeated_after_a_crash_takes_the_room_of_the_first` failed without the fix. `a_scratch_copy_stays_if_its_log_can_no_longer_be_replayed` guards the exception.

**Cost.** A repeated attempt reads the whole log and the items while the workers are paused. No format changes: the source takes the place of a nonce that was 0.

**Review.** No other copy can pass for a scratch copy, since an entry that sets a nonce also sets a version, and a rebuilt inventory forgets the mark. `a_scratch_copy_that_is_used_again_keeps_no_row_of_the_earlier_attempt` compares every row with those of a first attempt.
A scratch copy can outlive its source, and a later copy of the same history that gets the source's number then uses it. In formats 8 and 9 the mark is stored too, in a position without a version, which shows no loss.
