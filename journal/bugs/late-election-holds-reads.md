# In a large cluster, a late election holds its shard's reads for a moment

**Status: open.** The test is `large_clusters::a_follower_that_missed_nothing_holds_no_reads_while_its_many_shards_have_no_primary`.

**How it shows.** One region dies, and another's leaders are killed and started again. One cached read of 96 in the third region then takes 280 ms, although no write was made. The answer is right.
The story began to fail with [the new handovers](../handovers.md). No handover follows its fault, so they have probably only shifted its timing.

**Cause.** That shard's election ended 2.6 s after the fault, and a follower begins to hold reads 3 s after it last knew that it was up to date. Its local replica reported itself as current 3.1 s after the fault, and the read was answered 0.2 s later.
By reading, the hold comes from the scouts' finds in other shards, whose elections had ended.

**Attempts.** None. A replica could tell its streams at once when it becomes current, and a candidate whose pre-votes were ignored could ask again sooner.
