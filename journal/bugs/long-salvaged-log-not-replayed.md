# A salvaged copy was not rebuilt from a complete log of over 4 MiB

**Status: fixed.**

**How it showed.** It was a known limit of [the replay](unverified-copy-ignores-complete-log.md). In a test, a recovery gave up an object that a log of 25 MiB still had. A log stays complete for that long while a member has been away since the shard began.

**Cause.** A replay was one batch, so its length had to be limited for [the recovery's memory](recovery-memory.md). For a copy with known unreadable ranges it had no limit, and its memory no bound.

**Fix.** A log of over 4 MiB is [replayed in pieces](../../core/store/src/copies/replay.rs) of that size, into a scratch copy under a fresh number, while the workers run. The promotion's one batch makes that the live copy, and deletes the damaged one, which has not changed until then.
The inventory lists the scratch copy as quarantined before its first row is written, so nothing else takes its number. It gets only committed entries, so it is never false evidence of a loss. A recovery that is declined deletes it.

**Rejected.** A replay in place would destroy the salvaged rows before the result is safe. The spare copy belongs to snapshots, which must go on, since one may make the recovery needless.

**Tests.** `a_long_log_rebuilds_a_salvaged_copy_in_small_batches` and `a_power_cut_after_any_batch_of_a_long_replay_loses_nothing` failed without the fix. `a_long_replay_that_is_declined_leaves_the_salvaged_copy_and_no_other` guards the clean-up.
With pieces of 300 bytes, the process tests of a replay and 700 damage seeds passed too.

**Cost.** The disk needs room for the shard twice. A crash during the replay leaves the scratch copy, which is listed as an older, unverified copy until the next attempt uses it, or an operator discards it.
If a salvaged copy also has unreadable ranges, or has lost its position, its whole log is read while the workers are paused, to list it and to check the order. Other salvaged copies are no longer read for that. No format changes.

**Review.** Real processes replayed a log of 250 MB in under 5 s, with a peak of 181 MiB. The leader was killed twice during the replay and once just after it, and in another run its disk filled up twice. No write was lost,
and the partial copies were listed behind their source, with the writes that they lack. But [they added up](scratch-copies-add-up.md). A replay that fills the disk makes the leader reopen its store, and the command fails until there is room.
Damage that was first found during a recovery still led to a replay in one batch. That recovery is now declined, and the next one has a scratch copy: `damage_that_is_found_during_a_recovery_does_not_make_it_replay_a_long_log_in_one_batch` failed without that.

**What remains.** Before format 10, a verified copy whose position is unreadable does not show which entries were committed, so its log is [still replayed in one batch](old-format-replays-in-one-batch.md).
