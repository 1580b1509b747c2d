# A recovery makes a write that was refused for its cost

**Ended by the rule that [a damaged copy's log is never run](../damaged-logs.md).** The account below, with its tests, is that of d155d02d.

Open. The test is `state::tests::lost_rows::a_merge_that_was_refused_for_a_lost_objects_cost_is_not_made`. It was found by reading, as a sibling of [the refused conditions](recovered-log-makes-refused-write.md).

- **Symptom.** One entry merged into an object of 600 KB, and then into one of 20 KB, which was refused. A copy that had lost the first object made the second merge.
  A follower sends such a write again, so its client is told of a refusal only if that fails too. If the second attempt is in the log as well, both are made.
- **Cause.** An entry's [cost](../../core/state/src/objects.rs) is the size of the stored objects that it rewrites, and a lost object counts as empty.
- **Failed attempt.** We charged a lost object as the largest possible. That leaves the refused merge out. But if the lost object was small, as nearly all are, it drops an acknowledged merge into an intact object.
  That is worse, and `a_merge_behind_a_lost_small_object_is_kept` guards against it.
- **The two executions.** In one, the lost object has 600 KB, and the second merge is refused. In the other it has ten bytes, and the merge is acknowledged. The log ends with the same entry, and the readable rows are the same once the object's last write has left the log and the feed.
  So a recovery must be wrong in one of them. To avoid that, the log would have to decide the refusal without the stored data, or hold its outcome.

**Review.** The reviewer agrees that no recovery can tell the two executions apart. Versions follow the entries' times, a later entry need not exist, and the size of an unreadable range says nothing certain of one row in it.
That rules out being right in both, but not choosing the other error: a recovery may lose what it lists, and may never make a refused write. It was not chosen. A refusal also stops the rest of its run and frees its version,
so the recovery would drop a connection's acknowledged writes to intact items whenever a large merge follows any lost object, to guard against lost objects that together cost over 512 KiB.
[The plan now warns](recovery-plan-omits-logs-end.md) of such a write, which does not fix it.
