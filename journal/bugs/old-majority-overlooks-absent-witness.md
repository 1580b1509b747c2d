# Voters on old disks served while the only witness was out of reach

**Status: fixed, for leaders at once and for followers in format 12.** [If no witness survives, no node can know](#with-no-witness).

**Found by** a review of the limits in the documents, which [called it impossible to fix](limits-without-a-script.md). An audit of the known issues saw that the argument only showed a cost.

**How it showed.** A shard's voters went back to old disks while the follower that alone had seen a later write was cut off. A `FRESH` read got the old value (`old_majority_serves_until_a_witness_is_reached.py`), which broke promise 9.
The same held for a leader that did not hold the shard, and whose outbox cursor was the only witness.

**Cause.** Restarted voters never waited for a follower. And since format 11 the catalog could speak for an absent leader, although it knows only of moves, and nothing of cursors.
The argument had been that promise 6 demands service. It does not: the wait begins only when most voters have restarted, and a restarted voter counts as lost.

**Fix.** One rule: voters that cannot prove their disks hear every node before they elect or commit.

- The catalog's confirmation is deleted, with its model. Every leader must be connected and [report its cursors](../cursor-inquiries.md).
- [A roll call](../../core/consensus/src/recovery/roll_call.rs) asks each follower for the positions that it has seen. They are judged like any other evidence, so the first entry becomes a verdict before a client sees it.
- A follower with a later cluster config does not count as heard. So [restored first leaders](former-voters-elect.md#the-first-leaders-cannot-be-stopped) now wait for it too.
- `liana reconfigure excuse` takes a follower, and `liana status` names it. Nobody waits for the followers of a region whose leaders are all excused or leaving, so the steps after a region's loss are as before.
- A cluster's only leader now keeps a proof too, since it would otherwise wait for an absent follower after every restart.

A connection alone would not do as the follower's word: it shows its position only after a heartbeat, and in a large cluster only for the shards that it uses. Nor does a leader dial a follower, so a leader of the follower's cell passes the question on.

**Tests.** The stories in `absent_leaders.rs`, [a model](../../testing/model-check/src/roll_call.rs), the planted defects `election-before-followers`, `roll-call-ignores-epoch` and `roll-call-outlasts-restart`, and the process test `unrelated_dead_nodes_stop_only_voters_without_proofs_and_only_until_they_are_excused`.
Three tests had demanded service beside an absent leader, and now demand the wait and its end.

**Cost.** If most of a shard's voters reboot while any node is down or cut off, the shard takes no writes until that node returns or is excused. In a large cluster some node usually is, so a region's power cut will usually need an operator.
Format 12 adds two messages. A cold start sends one question for each shard and follower, which has not been measured at scale.

## The model

A review found the roll call's first model narrower than the one that it replaced, since it covered only the moves that a follower had seen. It now has the move's destination, and covers every move. It has shown two things:

- Before format 13, [the catalog could go on without a follower's config](old-catalog-overlooks-followers-config.md).
- A leader's epoch is judged [only once on each connection](../../core/leader/src/workers/peer_epochs.rs). So the voters fork if one of them keeps its connections through a whole move and the others' restores, and yet gets no config on them. A connection is closed after 2 s of silence, so the model assumes that this does not happen, and its test shows the fork without that assumption.

## With no witness

Every leader that has a write goes back to an old disk, and every follower that saw it restarts, since a follower keeps its positions only in memory. Every byte on every node is then the same as after a power cut at the moment of the copy.
Promise 4 demands that the cluster serves after that power cut, with no operator. So it serves here too, and promise 9 asks for no more, since nothing survives that shows the loss. `liana recover --restored` declares it.

That is also the only case left in which [a token's floor](../witnesses-of-floors.md#what-it-cannot-show) hides a lost write, or [a lost position](lost-position-reused.md) can pass on old disks.

A node that an operator has excused or removed is not waited for either. If it still runs and has the evidence, the shard stops when it is reached.

## Vacant seats and leaving leaders

These two were skipped as well, by choice and with no proof. A seat counts as vacant after six seconds of silence, which a partition gives it too, and a leader that is being replaced may only be cut off.
Restarted voters now wait for every leader that has not been removed, and for every seat that is not [forgotten](../forgetting.md).

The first fix for seats had one say farewell when it stopped in order, and recorded any other that lost its slots as silent. It left a loss and made a refusal.
A seat that no config showed as taken yet was still skipped: in its first seconds, while the catalog was out of reach, and in a joining region. And a leader that restarted forgot the farewell, so a later reboot waited for a seat that had stopped in order.
Both came from guessing what a seat might know. Now a seat learns nothing until the config awaits it, and the config records all that it can know before it stops being awaited.

**Cost.** A dead leader that is being replaced holds up a reboot as any dead node does. `liana status` warns of that. In format 12 a vacant seat is still skipped.

**Left, and not preventable.** The leaders go back to disks from a time at which the seat was vacant, every later config is lost too, and the seat is cut off. Each node in reach then has the same bytes as after a power cut at that time, when no process was in the seat.
The cluster must serve after that power cut, or no cluster with a spare seat could ever start. It is the case of [no witness](#with-no-witness), and has an expected failure of its own.

**Tests.** The stories in `seats.rs`, `old_disks_serve_nothing_while_the_leader_that_alone_shows_their_loss_is_cut_off_and_leaving`, four planted defects, and a test of processes in `seats.rs`.
The story that had demanded service beside a dead leader which is leaving now demands the wait and its end.
