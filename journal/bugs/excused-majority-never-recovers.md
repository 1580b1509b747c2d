# A shard could not be recovered once most of its voters had been excused

**Status: fixed.**

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Two of three leaders were gone, and the operator ran the `excuse` that `liana status` printed. `liana recover` then never ended, although empty leaders ran under those names. No command could reach the intact copy, and an excuse cannot be undone.

**Cause.** A recovered history takes no write until most of the shard's voters have joined it. Nobody talks to an excused voter. Nor could one be replaced, since the catalog was waiting in the same way.

**Fix.** In a recovered history, [excused voters count as usual while the others are no majority](../../core/consensus/src/recovery/excused.rs). Their old copies are quarantined like any others, and they are rebuilt. They are excused again once enough have been replaced.

To refuse such an excuse would have been simpler. But it would not help a cluster that is stuck already, and the contract lets the excuse succeed.

**Test.** `a_shard_is_recovered_although_most_of_its_voters_were_excused_and_they_can_then_be_replaced`, which failed before.

**Cost.** No format changes. An excuse has no date. So if a shard was recovered *before* most of its voters were excused, and they then return, they vote again with no new recovery. That loses nothing, since the ordinary rules for restarted voters apply.

**Review.** An independent test of this fix showed that case on real processes. The contract forbids it, and [it is now fixed](excused-disks-vote-after-recovery.md).
