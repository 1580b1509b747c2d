# Pipelined merges into a large object failed with no fault

**It is fixed**, from format 10 on. In older formats the refusal remains, and its code is now `OVERLOADED`.

**How it showed.** The profile `heavy` of the check of the promises found it, on a2adec98 too. `pipelined_merges_fail_with_no_fault.py` shows it alone.

**Cause.** A shard turned a merge away as too costly for its log entry, and applied a later one of the same connection. The earlier merge could then no longer keep its order, and got `UNAVAILABLE`.

**Fix.** A connection's writes to one object that are in flight together form a [run](../../core/model/src/replication/pipeline.rs), and so do those of a chain of blocks. A shard that turns one away remembers the run among its
`ONCE` keys, and turns the rest away too. The follower sends them all again, in order. A write can still be overtaken if an overloaded leader refuses it before the log, and then gets `OVERLOADED`.

**Test.** The story `a_merge_does_not_overtake_one_that_was_turned_away_for_its_cost`. The planted defect is `run-goes-on-after-refusal`.

**Cost.** Each write to an object, block and purge takes about 11 more bytes in the log. One that is not the first of its run looks up a key, which is prefetched.

**Review.** Runs kept their order in `crowded_pipelines.rs`, through failovers and retries. We read every way in which a log turns a write away, and found one that came too late to stop its run: see [writes behind blocks](writes-behind-blocks-refused.md).
