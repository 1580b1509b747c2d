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

## What stays

**This is open.** Quarantined copies and the folders `damaged-*` and `unapplied-writes` stay until an operator deletes them. The alert `LianaCopiesKept` fires once a copy is a week old. Neither of these designs was built:

| Design | Why not |
|---|---|
| Delete them after a week | Promise 9 says that Liana never deletes what may be the last copy, and these are kept only because they may be. A recovery's `--accept-loss` chooses what to serve, and a damaged file is set aside with no operator at all. |
| Apply each purge to them too | A damaged file cannot be rewritten. A copy's log and feed hold the data as well, and a copy with rows taken out is at no position of any history, so a recovery from it would serve a state that never was. A node that no longer has the shard hears of no purge. |

The expected failure is `a_purged_person_s_bytes_leave_what_a_recovery_has_set_aside`.

## Deleting damaged files that seem spare

**Failed attempt,** in 2d9cd370. A leader deleted its folders `damaged-*` once each of its replicas had been current for an hour, with another voter, no quarantined copy and no recovery in its past.

An independent test of that made it delete the last copy of acknowledged writes in two ways. A recovered shard had moved to another leader, and so no longer counted. And the replica had been rebuilt from an old disk that no witness contradicted.
The first could be mended. The second cannot, since nothing on any node shows that loss. So it was undone.

For a damaged file, the two promises contradict each other. An unreadable block can hold a purged person's rows beside the last copy of another's, and nothing can tell which bytes are whose. Only its deletion cannot be taken back.
