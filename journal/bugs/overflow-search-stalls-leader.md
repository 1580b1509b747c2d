# Choosing a queue of the overflow stalls a leader

**It is fixed.** It came with [the overflow's queues](plain-blocks-pile-up-behind-lock.md#one-queue-held-up-other-items), and was in no release.

**Found by** an independent test of that fix.

**How it showed.** A hundred wide blocks wait for one lock, and four plain blocks each put its item 999 times. A write to another shard of that leader waited for over 4 s, and dozens ended in `UNKNOWN`. It needed no fault where the regions were 150 ms apart.

**Cause.** For each write that went to disk, the shard followed every lock of every parked rival, and of theirs, to find the deciders that it awaited. That was 60,000 locks for each of 4,000 writes, and no meter counted them.

**Fix.** The search goes to the nearest first, and follows 64 locks. Its result only chooses a queue, so a miss costs a delay and never the order.
Remembering the result for each item would not have bounded a block of 999 different items.

**Cost.** A write behind a longer chain may wait for a decider that it does not need.

**Tests.** `overflow_walk_stalls_leader.py` fails without the fix. CI runs `the_search_for_holders_follows_a_short_chain_of_parked_writes_and_not_a_long_one`.
