# A deep pipeline gave up on a hold that was about to end

**Status: fixed.**

**How it showed.** A region that was cut off after flapping refused 56 reads of one connection with `OVERLOADED`, from 1.5 to 2.3 s into the partition. The history checker saw it in `changing`, seed 820796.

**Cause.** [A deep pipeline's misses fail early](deep-pipeline-fails-in-rounds.md) if their shard has been held for 4.6 s. But every hold ends 2.4 s after the region is cut off, however long it has lasted, and promise 7 then demands an answer.

A review of the same rule found a second case. After a [stall](starved-thread-leaves-stale-hits.md), every heartbeat is old, so no replica seemed able to answer. An earlier correction had exempted only the hold from giving up.

**Fix.** A hold [strands](../../core/source/src/route.rs) a read only once another region has answered a request that was sent after the read arrived. And no shard counts as stuck until the follower has listened for 2.4 s since a stall.

**Tests.** The stories `a_deep_pipeline_gives_up_on_a_long_hold_only_if_its_region_has_not_been_cut_off` and `a_deep_pipeline_does_not_give_up_on_a_replica_that_its_follower_has_not_listened_to` failed without the fix.

**Cost.** While a hold lasts, each further window of a deep pipeline fails a heartbeat and a round trip later. While its follower is in a stall, a deep pipeline waits until its deadlines.
A shard of a large cluster that awaits its turn goes by what other shards and its local replica have heard, which can be a moment out of date.

**Review.** Nothing was found, by reading and in `wide`, seed 720532. The change decides only when and how a read fails, so it cannot make an answer stale.
