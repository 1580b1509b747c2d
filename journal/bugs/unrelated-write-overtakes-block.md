# A block was refused with no fault, because of a write to another item

**Status: fixed.**

**How it showed.** At 640513e4, seed 100005089 broke promise 6 with `UNAVAILABLE the write was refused, and a later write to the same item has gone ahead`.

**Cause.** A block with a `ONCE` key joins its chain only once it has been delegated. A later write of that chain, which shared no item with it, was sent meanwhile. A handover then turned the block away.
When the other write was committed, the shard's queue compared the two by the order of their commands, and took the block for overtaken.

**Fix.** [The queue](../../core/follower/src/writes/order.rs) compares writes by the order in which they have joined it. The session submits writes that share an item in the order of their commands, so those keep their order.

**Test.** The story `a_block_that_a_handover_turns_away_does_not_fail_for_a_later_write_to_another_item` fails without the fix. The seed passes.

**Cost.** Eight bytes for each unanswered write.

**Review.** No bug was found. A write joins a queue a second time only after a placement or a delegation, and until then the session holds every later write that shares an item with it.
Random pipelines of blocks, links and puts, with and without keys, kept their order through handovers, congestion and restarts in formats 8 to 10. With the order of arrivals reversed, 26 of 30 such runs failed.
