# Two powers that a follower's key keeps

A thief with a follower's key can read, change and purge the whole graph, because a follower does that for its clients. We tried to design two further powers away. What is left of each has an expected failure in `hostile_follower.rs`.

## It sees the passwords of those who log in there

That takes a running follower, or a place on the network between an admin and a follower. The key alone gives no password.

| Design for Liana's own commands | Verdict |
|---|---|
| Log in with a proof that is bound to the TLS connection, as SCRAM does. | The follower must still convince a leader that an admin is behind a command. Whatever it can show for one command, it can show for a command of its own. |
| Demand `ca.key` for `recover` and `reconfigure`. | It breaks every documented procedure, and spreads the cluster's most powerful key. |
| Sign every command, and let the leader check that. | The leader would have to parse the signed text again, each chunk of a load would travel twice, and stopping replays would make admins depend on their clocks. |
| **Sign only what controls the cluster: a new config, and an order to a leader.** | [Built](bugs/follower-learns-admins-password.md). A config is already bytes that name their cluster and epoch, and orders do not pass through followers. |
| **Also sign the words of each command that changes a shard, and the config that was edited.** | [Built](bugs/follower-makes-up-admins-commands.md), for format 14. The leader puts the operation into words again, so nothing is parsed or sent twice. |

Three things are left:

- **A stock client or a browser sends the password itself.** That is inherent: the contract has them log in at a follower with `AUTH`. So do the client libraries.
- **A signed command can be given again.** The commands' own retries do just that, through any follower and to any leader. To tell the two apart takes either the admin's clock or a record of signatures in each shard's log.
- **A load's link types are not signed.** The command names them, and the leader gets their numbers from the follower.

## It can stop a shard with a false report

Take two clusters whose leaders have the same disks. In one, all of those disks were rolled back, and an honest follower reports a later position. In the other, a thief invents that position. Promise 9 demands that the first shard stop.
So the second can go on only if the honest report carries something that a follower cannot make, and that the leaders can check with nothing from their disks.

| Proof | Honest evidence that the leaders could not check |
|---|---|
| [The seal](bugs/reminder-commits-entry.md), or a secret that the leaders share | All of it once the disks are empty, which is the plainest case of promise 9. |
| The leaders' own word that they have run without a break | That against leaders which were resumed from a snapshot of their memory. |
| A signature by the leader's certificate, on every batch of every stream | What a follower saw before the upgrade, what was signed under an authority that has since been retired, and what comes from a leader whose certificate names no role. |

A leader that accepts such evidence accepts the thief's, which need only claim to be of that kind. One that refuses it can serve an old copy in silence. Signatures would make that gap narrow, at the price of a new format for every message with a position.
We kept the side that loses nothing: a false report stops a shard whose copies are intact, and [a recovery undoes it](bugs/follower-makes-shard-unrecoverable.md).

Only a gap of nothing would let us refuse unsigned reports without missing a real loss, and rotation rules that out. Retiring an authority or revoking a leader means that its signatures must stop counting, while an honest follower that has been away may hold no others.
Nor would signatures keep shards up against this thief, who may write for any client, and so can fill every disk or purge every object.

### A second attempt

A secret in the leaders' key files, and not on their disks, would outlast every loss and need no rotation, which answers the objections above. We built its core in commit 1092c11a, with a constant in place of the secret.
Leaders seal each position that they name to a follower, the follower keeps the seals of all that it may report, and a leader drops a `FurthestSeen` that has none.

The expected failure passed, and so did 781 of the 784 stories. It was not merged, because true reports were dropped too:

| Evidence | Story that failed | What it would take |
|---|---|---|
| A saved cache's position | `a_saved_write_that_every_disk_has_lost_stops_its_shard` | A seal in the file, which is easy |
| A position in a follower's cluster config | `a_catalog_that_has_used_a_followers_epoch_again_stops_when_that_follower_returns` | A seal inside the config, since a follower may have it from a file. The catalog adds that position as it applies the entry, so the secret would become an input of every replica's state. |

The third failure, in `seeds_that_once_failed_pass`, remains if every report is believed. The further messages change every seed's run, and seed 440023778 then meets [something else](untraced-failures.md).

The attempt also still believed the positions in a roll call's answer and in `SeenInEarlierEra`, so the thief had two other ways. And no existing cluster has such a secret, nor does one that has ever run without keys have seals for that time. A leader could drop unsealed reports only in a cluster that has had the secret from its first day.
Each path that is overlooked turns a loud stop into a silent loss, so it must be finished whole, with a planted defect for each path, or not at all.

What was merged is smaller. The error with which a replica stops now names the followers that had reported what it lacked, so the operator knows which key to doubt. `once_the_thief_is_gone_its_links_of_no_type_stop_nothing_and_a_recovery_undoes_its_false_report` checks that.
