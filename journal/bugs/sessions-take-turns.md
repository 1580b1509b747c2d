# The sessions of one client took turns on a hot object

**Status: fixed.** The script is `tools/hot_object_fails_independent_sessions.py`.

**How it showed.** Thirty new sessions a second each sent a merge or a block to one distant object. Of 300 calls, 45 failed with `OVERLOADED`, and the median took 3.7 s.

**Cause.** A connection's writes to one item keep their order, so a merge waited for the block before it, and the next block for that merge. The sessions shared a connection, but needed no order.

| Option | Result |
|---|---|
| The client holds a write until the earlier one to its item is answered | Not built. The turns only move to the client, where the queue grows without end. |
| A connection for each kind of write | Not built. Blocks with conditions on different shards would still take turns. |
| The connection says that it needs no order | **Chosen.** None of 300 failed, and the median took 0.4 s. |

**Fix.** After `CLIENT UNORDERED`, a follower neither holds nor reroutes that connection's writes. The clients already ordered each session's writes themselves, or promised no order.
A stock client's pipeline keeps its order, and [can still be shed](../../docs/known-issues.md).
