# The search for a serial order rejects one honest history in 6,000

**It is fixed.** The bug was in the check, and not in the server.

**Found by** CI. `a_cluster_that_survives_a_region_keeps_every_promise` said that a block with two increments of one counter had no place: its first result was 1, and "would be 2". The history was not kept, so that could also have been a lost increment.

**What did not find it.** Ten more runs of that test, and then 14 runs with 30 or 40 small contests at once, half of them on the counters' types alone, and all but one with every node killed: 686,000 blocks, and no violation.

**What did.** A small store that makes one transaction at a time, behind the same draws (`honest_store.rs`). Every history of it has an order, so each rejection is the check's fault. It makes and checks 80,000 transactions a second on one core, where a cluster gives 300.
The check rejected 21 of its first 120,000 histories, for two causes.

1. **Five had this one, and at least two of them the very message of CI.** A unit may go first, with no alternative kept, if each rival must change one of the keys that the unit has just changed. That holds only if the feed's change is known to be the unit's own, by the version in its reply.
   No reply names the version of a retype's target, and counters have no unique data. So a retype that moved a count of 1 took the change of an earlier increment to 1, and the increment was left to give 2. Now only the keys whose versions were named can rule out a rival.
2. **Sixteen were conflicts of `LIMIT`.** The list was full because of a link that a purge had yet to delete, and which a later write of the same block named. The search supposed that a link which the block names is not needed, and deleted it first. Now it tries each choice, as it does for a block with no answer.

Both changes only try more orders. Each step is judged as before, and all of the planted lies are still caught.

**After the fix** it accepted those 21, and 280,000 new histories. That CI's history had the first cause is an inference from its message and its writes, and no proof.

**Cost.** None that shows: 2 ms for each history, before and after.

**Tests.** `a_retype_does_not_take_the_place_of_an_increment_that_gave_the_same_count` and `a_purged_link_can_fill_a_list_for_a_block_that_would_have_written_it` fail without the fix. `every_history_of_an_honest_store_has_an_order` tries 1,000 more.
