# Purged data outlived its nine days

**Who found it.** A review of the exceptions in the manual.

**How it showed.** Five places had no deadline. Three now have one.

| Place | Cause | Fix | Test |
|---|---|---|---|
| A leader's replay buffer | It was trimmed only by size. | A change leaves after one to two days. | `an_idle_leader_keeps_a_change_for_a_day_and_no_longer_than_two` |
| The slow log | The same | An entry leaves after seven days. | `an_entry_leaves_after_its_lifetime_although_no_other_replaces_it` |
| A stopped follower's saved cache | Only another node, or `systemd-tmpfiles`, deleted it. | The follower leaves a shell loop behind, one for each folder, which ends with the last file. | `an_abandoned_cache_is_deleted_although_no_node_runs_with_its_folder` |

For the saved cache we also considered encrypting it with a key that expires in the kernel's keyring. Containers' usual filters forbid those calls, so it would have covered no more than the loop does.
A folder of the host that is mounted into a container is covered by neither.

**The cost.** A follower that has been away from a quiet shard for over a day may drop its cache of it. A shell and a `sleep` run for up to twelve minutes after a follower has stopped.

## Damaged files that a rebuild has made spare

The commonest thing to be set aside needed no disaster. One bad block on one leader left a whole table in `damaged-*` for good, although the other voters rebuilt the replica at once, and no alert fired for it.

**Fix.** A leader [deletes those folders](../../server/node/src/leader/damaged_folders.rs) once each of its replicas is current, has another voter and no quarantined copy, and has never been recovered. It must see that twice, an hour apart.
That is the evidence on which it already deletes the damaged copy itself.

**Not chosen.** To compare a folder's date with that of the last recovery. A wrong clock would then delete a last copy.

**Tests.** `a_purged_person_s_bytes_leave_the_damaged_files_of_a_leader_that_has_been_rebuilt` fails with the old program. `damaged_files_stay_after_a_recovery_although_its_other_copies_are_discarded` has the other side.

**Cost.** A leader lists its data folder every five seconds. An operator has an hour to copy damaged files for a diagnosis.

## What stays

**This is open.** Quarantined copies, the folder `unapplied-writes` and the other `damaged-*` folders stay until an operator deletes them. The alert `LianaCopiesKept` fires once a copy is a week old. Neither of these designs was built:

| Design | Why not |
|---|---|
| Delete them after a week | Promise 9 says that Liana never deletes what may be the last copy, and these are kept only because they may be. A recovery's `--accept-loss` chooses what to serve, and a damaged file is set aside with no operator at all. |
| Apply each purge to them too | A damaged file cannot be rewritten. A copy's log and feed hold the data as well, and a copy with rows taken out is at no position of any history, so a recovery from it would serve a state that never was. A node that no longer has the shard hears of no purge. |

For a damaged file, the two promises contradict each other. An unreadable block can hold a purged person's rows beside the last copy of another's, and nothing can tell which bytes are whose. One promise demands that the block goes, and the other that it stays. Only its deletion cannot be taken back.

The expected failure is `a_purged_person_s_bytes_leave_what_a_recovery_has_set_aside`.
