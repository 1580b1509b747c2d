# 16,384 unfinished purges make a shard refuse every other

**This is open.** Found by a review of the limits in the manual.

**How it shows.** That many lists are cleared while the shard that orders their links is down. The idle shard then answers `OVERLOADED` to the purge of an object without links. With one list less it is made.

**Cause.** Every replica holds all unfinished purges in memory, and [their number is bounded](../../core/state/src/purges.rs). The contract has no such limit.

**No fix has been tried.** The purges beyond the limit would have to stay on disk, although each write of a link asks whether a purge covers it.

**Expected failure.** `tools/shard_refuses_purges_beyond_limit.py`. A story was tried first, and failed in the simulator's model, which has no such limit.
