# Merges on two shards, with blocks between them, were shed

**Who found it.** The author of [the chains](../dependent-writes.md), who left it open.

**How it showed.** A connection pipelined a hundred rounds of a block that puts two objects and a merge into each. With 150 ms between regions and no fault, the later writes got `OVERLOADED`.

**Cause.** A merge could not be relayed, so each began a new chain on its own shard, and waited for the answer before it.

**Fix.** From format 12 on, a merge behind a held write is relayed in that write's chain, if the connection's unanswered writes show that its object is under 15 KiB.
Another client may have enlarged the object, so the shard still has a limit: once an entry has rewritten 16 MiB, it refuses relayed merges into objects of over 1 KiB.
Later writes have then gone ahead, so the follower answers `OVERLOADED` and never sends that merge again.

**Tests.** The story `merges_on_two_shards_follow_the_blocks_between_them`, which was an expected failure. `merges_into_a_large_object_wait_for_the_block_before_them` and `the_relayed_merges_of_one_entry_rewrite_no_more_than_a_block_may` cover the limits.

**Cost.** Such a merge takes one more commit. If its shard fails just then, it ends in `UNKNOWN` like any relayed write, where it used to be refused.

**Failed attempt.** The follower at first trusted the size of a put that had a condition. An independent test of the write path showed that merges behind a refused one were then shed.

**Not built.** The shard could stop a delivery at a costly merge. That would hold up every other client's rows in the outbox.
