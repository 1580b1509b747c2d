# A recovery stopped all of a leader's workers for as long as it read its shard

- **How it showed.** By reading, and then on a real process: the leader published no report, and served none of its other shards, during the scans of a damaged copy. That took a second or more for 1.5 million links (`recovery_pauses_leader.py`). After 30 seconds that fails the liveness probe, whose restart begins the work again.
- **Cause.** The supervisor carried out the whole order with every worker locked.
- **Fix.** Orders have a thread of their own, and [a recovery](../../core/store/src/store/recover.rs) pauses the workers only before and after it reads the copy. The copy is pinned meanwhile, so that a replica which is rebuilt does not delete it.
  The order is checked again at the end.
- **Tests.** `a_recovery_scans_its_copy_without_the_store` and `a_copy_stays_while_a_recovery_reads_it_and_is_not_promoted_if_the_shard_works_by_then`.
- **Cost.** One more thread.
- **What remains.** The waiting inverse writes are still renumbered while the workers are paused. The scans are repeated in that pause if the copy's bookkeeping loses further rows between the two steps.

**Review.** Damage between the steps found [one fault](recovery-ignores-complete-log.md), which is fixed. A change of config between them was only read: the last step takes the voters, the term and the catalog's config from the newest one.

## The outbox

The renumbering also read each row from the disk during the pause. The step before it now copies them into its batch: `a_recovery_reads_its_outbox_before_it_pauses_the_workers`.
That helps only where reads are slow. With 142,000 waiting inverses in the page cache, on busy cores, the leader's oldest report was 1.1 s old before the change and 1.6 s after it, in one run each. Reports come every 0.5 s.

To renumber before the pause too, the first number must be chosen before the history's id is. Two recoveries that knew nothing of each other could then have their ids and their numbers in opposite orders. We did not risk that for a second's pause.

We later weighed three more designs, and built none. Each must also serve a live copy, which is the usual case, and which may change until the last step.

| Design | Why not |
|---|---|
| Write the renumbered rows in slices, before the promotion | A recovery may still be declined, or crash. The copy would then serve, and be sent in snapshots, with rows under numbers that it has yet to use. |
| Close the replica, and promote it while the workers run | Its node would meanwhile answer other shards' inquiries without that copy's cursors, and a change of config would open an empty replica in its place. |
| Leave the rows where they are, and move only the last of each backlog, from which the others' numbers follow | It would work, but every trim and delivery would translate numbers. After damage to that one row, a salvage would take the whole backlog for delivered, and drop it. |

The listing of other shards' backlogs, before a recovery with doubtful cursors, pauses the workers in the same way.
