# A saved cache had a lost write, and the shard served its old data

**Status: fixed.**

**Found by** an independent test of where mechanisms cross.

**How it showed.** The leaders' disks were put back while the follower was stopped. It loaded a cache with the lost write, dropped it, and served the old value. The status passed.

**Cause.** [We had chosen](../saved-caches.md#the-proof) to name the saved position only so as to get a replay. But promise 9 covers anything that survives.

**Fix.** The file's first block now ends with the furthest position of every shard, with or without entries. The next process [inherits](../../core/source/src/witness.rs) those, and shows them in heartbeats, roll calls and `liana recover`, until a stream has passed them.
It saves them again, so they outlast further restarts. They count even if the entries are too old to use. They have no part in the choice of a source, so a region that is cut off answers as before.
The previous release ignores the new bytes, and of its own files the entries' positions are used.

**Attempts that failed.** None. Setting the follower's own furthest position was not built, since the rules for a fallback would take the new process for one that had shown that state.

**Tests.** `a_saved_write_that_every_disk_has_lost_stops_its_shard`, which replaces a story that demanded the old value, `a_saved_position_outlasts_further_restarts_and_is_heard_before_old_disks_serve`, the planted defect `saved-cache-is-no-witness`, and `saved_cache_is_no_witness_of_old_disk.py`.

**Cost.** About 30 bytes for each shard in each file, and one more small message for each shard and replica after a restart. Old disks that are put back on purpose now need `liana recover --restored` even if the followers were restarted, as the runbook has always asked.
