# A recovery makes a write that was refused for its cost

Open. The script is `stories/recovery_makes_costly_write.py`. It was found by reading, as a sibling of [the refused conditions](bug-recovered-log-makes-refused-write.md).

- **Symptom.** One entry merged into an object of 600 KB, and then into one of 20 KB, which was refused. A copy that had lost the first object made the second merge.
  A follower sends such a write again, so its client is told of a refusal only if that fails too. If the second attempt is in the log as well, both are made.
- **Cause.** An entry's [cost](../core/store/src/state/objects.rs) is the size of the stored objects that it rewrites, and a lost object counts as empty.
- **Failed attempt.** We charged a lost object as the largest possible. That leaves the refused merge out. But if the lost object was small, as nearly all are, it drops an acknowledged merge into an intact object, which no report lists.
  That is worse, and `a_merge_behind_a_lost_small_object_is_kept` guards against it.
- **The two executions.** In one, the lost object has 600 KB, and the second merge is refused. In the other it has ten bytes, and the merge is acknowledged. The log ends with the same entry, and the readable rows are the same once the object's last write has left the log and the feed.
  So a recovery must be wrong in one of them. Only a cost that does not depend on stored data would avoid that, and it would have to treat every merge as one of a megabyte.
