# Blocks that wait for new ids make other clients' links end in `UNKNOWN`

**It is fixed for the load that showed it, and open for a larger one.** [The pace of new ids](ids-outrun-the-clock.md) caused it. That fix stays, since the same load would otherwise let a later restore hand out ids twice.

**How it showed.** In `paced_ids_stall_other_links.py`, a freshly restored cluster had 256 shards, and blocks asked one of them for over 2,000 ids a second. 14 of 300 links to that shard ended in `UNKNOWN`, and none before the pace existed.

**What has changed.** A shard may now hand out [25 times as many](../ids-after-a-restore.md), and that load passes. The script now has 1,024 shards, and asks one for up to 32,000 ids a second.
Four of 426 links ended in `UNKNOWN`.

**Cause.** A block is committed before its part meets the pace. The part then waits in its outbox, and so does every row behind it. A shard saves up what it leaves unused, so this needs a recent restore or recovery, a lasting load, or ids above the clock.

That load has only 1.3 s of ids waiting at a time. The links failed because the outboxes asked again in the same order on every tick, so the last ones starved.

**Fix.** The shard sets ids aside for the deliveries that it has turned away, in the order of their arrival. The pace itself is unchanged. The script then held in three runs of three.

**Test.** `sources_take_turns_and_one_that_stops_asking_holds_nobody_up_for_long`.

**Cost.** Adds that come straight from a follower wait behind those deliveries, and are shed first.

**What is left.** In `many_paced_blocks_stall_other_links.py`, four times as many clients have five seconds of ids waiting, and 16 of 1,405 links ended in `UNKNOWN`.

**Rejected.** To admit all deliveries would let the ids outrun the clock again. A larger allowance only puts the failure off, and must stay below the time that a restore takes.

**Failed attempt.** For a second after a destination had turned a delivery away, a coordinator refused blocks with new ids for it. Four of 438 links still ended in `UNKNOWN`.
Sixteen coordinators each commit a first block before any has been turned away, and those alone take the destination eight seconds.

**Still to try.** A coordinator could reserve a block's ids at their shard before it commits. No coordinator knows which shards are paced, so that would add a round trip to such blocks in every cluster.
