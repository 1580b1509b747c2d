# Two powers that a follower's key keeps

A thief with a follower's key can read, change and purge the whole graph, because a follower does that for its clients. We tried to design two further powers away, and built neither design. Each has an expected failure in `hostile_follower.rs`.

## It sees the passwords of those who log in there

That takes a running follower, or a place on the network between an admin and a follower. The key alone gives no password.

The contract has stock clients log in with `AUTH`, which sends the password itself, and has them send `LINK.DEFINE`, an admin's command, to a follower. So no change in Liana keeps an admin's password from a follower that `redis-cli` talks to.
Liana's own commands could do better:

| Design | Why it is not enough |
|---|---|
| Log in with a proof that is bound to the TLS connection, as SCRAM does. | The follower must still convince a leader that an admin is behind a command. Whatever it can show for one command, it can show for a command of its own. |
| Sign each command with a key that is derived from the password, and let the leader check that. | This closes the hole for Liana's commands. But `users.toml` has only digests, so every admin needs a new password, and the leader must parse the signed text again. One login by a stock client or a browser undoes it. |
| Demand `ca.key` for `recover` and `reconfigure`. | It breaks every documented procedure, and spreads the cluster's most powerful key. |

The second is the one to build, together with a role between `write` and `admin` for `LINK.DEFINE`. We closed only the part that needs neither: [posing as a leader](bugs/followers-key-poses-as-leader.md).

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
