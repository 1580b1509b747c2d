# A replica that has committed by itself drops the new entries of a repeated append

**How it shows.** In seed 460011507, at 98715fb3 and at ed53cd5e, a link was written 0.2 s after a handover. A region 214 ms away still lacked it 1.2 s after its commit.
The simulator demands 1 s of every write. Promise 4 lets one in a hundred take 5 s, so it is kept.

**Cause.** It needs [local commits](../local-commits.md), and so format 11.

1. A new primary sends its first writes [behind its probe](../../core/consensus/src/raft/progress.rs), without noting them as sent. It stops once the term's first entry is committed, so later writes wait.
2. The far replica commits those first writes by itself.
3. Its answer to the probe makes the primary send every entry after the probe, in one append.
4. The Raft library ignores an append that begins below the commit index, its new entries included. Its response is no rejection, so the primary takes them for sent.

The gap shows when a later append is rejected, which costs at least a round trip. On a shard that has gone idle, it costs the wait for a heartbeat, and two and a half round trips.

**Fix.** The replica drops the entries that it has committed from an append, before [Raft gets it](../../core/consensus/src/raft/node.rs). Raft still compares the term of the last one that was dropped. That costs nothing.

**Test.** The story `a_write_just_after_a_handover_reaches_a_far_region_within_a_second`, which was an expected failure.

| In the story, with a region 400 ms away | From the acknowledgment until that region shows the write |
|---|---|
| Format 10 | 0.53 s |
| Format 11 | 1.13 s |
| Format 11, with that change | 0.51 s |
