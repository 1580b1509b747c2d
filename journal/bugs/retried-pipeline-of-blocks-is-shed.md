# Blocks that were sent one by one were shed when they were retried together

**It is fixed.** For blocks that take locks, that needs format 14.

**Who found it.** An independent check of the promises.

**How it showed.** 200 blocks of two puts on ten objects, each with `ONCE`, were sent 100 ms apart, and all succeeded. Sent again as one pipeline, as after a broken connection, 72 to 139 got `OVERLOADED` from an idle cluster.
The same pipeline with new keys took about a second.

**Cause.** A retry must go to the shard that decided its first attempt, since only that shard has its result. Blocks that were sent one by one were decided by many shards.
Their retries could share no [chain](../dependent-writes.md#the-design), so each change of shard took a turn, although nothing was left to order.

**Fix.** A held block already asks its coordinator for a delegate, and the answer shows whether that shard has made it. If it names a delegate that an earlier attempt has chosen, the follower asks that shard too.
A block that is known to be made is sent at once, and in no chain, so no later write passes an earlier one with it.
The key of a block with locks is known before it is decided, so from format 14 on, its shard answers the question with the receipt itself.

| Other idea | Why not |
|---|---|
| Start every retry without waiting for its predecessors | A recorded delegate does not show that the first attempt was made. If it was not, the retry could overtake an earlier write. |
| Send the retry in its predecessor's chain | That shard does not know the key, so the block could be made twice. |
| A new request for a key's result | We had thought it necessary. A placement that proposes no shards asks the same. |

**Tests.** `blocks_that_were_sent_one_by_one_are_retried_together` and `isolated_and_conditional_blocks_are_retried_together_too` fail without it. `new_blocks_between_such_retries_keep_their_order` checks the order.

**Cost.** A retry that has another delegate than it proposes takes one more round trip.
