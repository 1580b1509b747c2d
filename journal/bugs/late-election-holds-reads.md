# In a large cluster, a late election held its shard's reads for a moment

**Found by** the story `a_follower_that_missed_nothing_holds_no_reads_while_its_many_shards_have_no_primary`, after [the new handovers](../handovers.md) had shifted its timing.

**How it showed.** One region dies, and another's leaders are killed and started again. One cached read of 96 in the third region then took 280 ms, although no write was made.

**Cause.** The follower heard of the new primary's first entry a moment before its own replica had it. That counted as a reason to hold reads for 2.4 s, although it had caught up within 150 ms.

**Fix.** [That reason ends](../../core/source/src/search.rs) once the follower has reached every position that it has heard of. Only a shard's first stream had had that rule.
A first attempt ignored the scouts' finds in other shards. It changed nothing, since they were not the cause.

**Test.** That story was an expected failure.

**Cost.** None was seen.
