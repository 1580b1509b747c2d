# A leader that was resumed from a snapshot voted, if no peer in reach had news of it

**Status: fixed wherever the machine gives a sign.** [The rest cannot be told from a pause](#what-gives-no-sign).

**Found by** a review of [the fence](two-processes-one-voter.md), which listed it as undetectable. An audit of the known issues saw that nobody had looked for a sign on the machine itself.

**How it showed.** A and B committed a write while C was cut off. A died, and B's machine was resumed from an earlier snapshot of its memory. B and C then elected a primary without the write. That is one old machine, so it broke promise 1.

**Cause.** Only a peer's mark showed that a process had gone back, and C had none. The argument that nothing could be done compared the snapshot with a pause, and took it that a paused voter must count at once. It need not: with A dead, that is a second fault.

**Fix.** Each sign of a snapshot makes the leader start again without its proof, so that it does not count until it has caught up.

| What the hypervisor does | The sign | Where it is seen |
|---|---|---|
| It lets the steady clock keep up. | A stop of over 5 s | [The dispatcher](../../core/leader/src/workers/lost_time.rs) |
| It takes the steady clock back. | A peer's clock has stepped ahead of it by over 1 s. | The same. A new connection's Raft messages wait for that reading. |
| The leader was stopped, and the wall clock goes back. | A peer's clock is over 1 s ahead of a process that has used its proof. | The same |
| The leader was stopped, and the wall clock is put right. | The boot seems to have been later. | [The proof's file](../../server/node/src/disk/proof_file.rs) |
| It changes the generation id. | The kernel's event | [The network thread](../../server/node/src/leader/generation.rs) |

A sign in the dispatcher is dropped if an older connection to a neighbour still answers, since a resumed machine has lost those. So one clock's jump restarts nobody.

A first version held only the messages that arrive. The stories then found that a resumed primary sent new entries in the places of committed ones, so its own messages wait too.

We did not make the replicas recover in place. It would save the reopening of the store, but a start without a proof is the path that every test of an old disk already takes.
Nor is `SIGSTOP` excused, although a process can tell it from other stops: a snapshot can be taken during it.

**Tests.** The stories in `fencing/lost_time.rs`, the planted defects `long-stop-overlooked` and `step-of-clocks-overlooked`, the process test `a_leader_that_has_made_a_long_stop_starts_again_and_catches_up`,
and the unit tests of the two files of the server. No test has used a hypervisor, and the kernel's event is tested only with a socket in the kernel's place.
The older stories of snapshots run with the clocks' signs turned off, since they would no longer reach the marks that they test.

**Cost.** No format changes.

- A pause of over 5 s counts as a reboot. The leader reopens its store, with a cold cache. If another of three voters is down meanwhile, their shards wait for it, or for `liana reconfigure excuse`.
- A leader whose clock is over 1 s behind a neighbour's can lose its proof at a restart. So does one whose clock has stepped ahead since it last started.
  An independent test of restarts showed that with one of three leaders down and another's clock 30 s ahead: a restart of the third stopped writes until the first returned. That breaks no promise, since a restarted voter counts as lost.
- Raft's messages on a new connection wait for up to one round trip.

## What gives no sign

Without a generation id that the kernel announces, these leave the process with the same state and inputs as a short pause or a restart, after which promise 6 demands that it counts:

- The machine is back within 1 s of the snapshot, or within 5 s if its steady clock keeps up.
- A connection has lasted, because its peer had nothing from the machine since the snapshot. It times out after 2 s.
- The snapshot was taken while the leader was stopped, and both clocks keep up.
- The peer's clock was set back by as much, or the peer was resumed together with the leader.

A shard's sole voter needs no neighbour, so after a snapshot it goes on until it reaches one. That is a majority that has gone back, which promise 1 does not cover.
