# Blocks that were sent one by one are shed when they are retried together

**It is open.**

**Who found it.** An independent check of the promises.

**How it shows.** 200 blocks of two puts on ten objects, each with `ONCE`, are sent 100 ms apart, and all succeed. Sent again as one pipeline, as after a broken connection, 72 to 139 get `OVERLOADED` from an idle cluster.
So does a part of each further retry of the whole pipeline. The same pipeline with new keys takes about a second. The last release has the defect too.

**Cause.** A retry must go to the shard that decided its first attempt, since only that shard has its result. Blocks that were sent one by one were decided by many shards.
Their retries can share no [chain](../dependent-writes.md#the-design), so each change of shard takes a turn, although nothing is left to order. We found this by reading `restore` and `reroute`.

**What was considered.** No fix was built.

| Idea | Why not |
|---|---|
| Start a retry without waiting for its predecessors | A recorded delegate does not show that the first attempt was made. If it was not, the retry could overtake an earlier write. |
| Send the retry in its predecessor's chain | That shard does not know the key, so the block could be made twice. |
| Ask each held block's shard for the key's result, and never make the block | This keeps the order, and is the likely fix. It needs a new request, and so a new format. |

**Until then.** Retry only the blocks that still have no result, or a few at a time, with the same keys.

**Test.** The story `blocks_that_were_sent_one_by_one_are_retried_together` is an expected failure.
