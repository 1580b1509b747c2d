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

- [The catalog can go on without a follower's config](old-catalog-overlooks-followers-config.md).
- A leader's epoch is judged [only once on each connection](../../core/leader/src/workers/peer_epochs.rs). So the voters fork if one of them keeps its connections through a whole move and the others' restores, and yet gets no config on them. A connection is closed after 2 s of silence, so the model assumes that this does not happen, and its test shows the fork without that assumption.

## With no witness

Every leader that has a write goes back to an old disk, and every follower that saw it restarts, since a follower keeps its positions only in memory. Every byte on every node is then the same as after a power cut at the moment of the copy.
Promise 4 demands that the cluster serves after that power cut, with no operator. So it serves here too, and promise 9 asks for no more, since nothing survives that shows the loss. `liana recover --restored` declares it.

That is also the only case left in which [a token's floor](../witnesses-of-floors.md#what-it-cannot-show) hides a lost write, or [a lost position](lost-position-reused.md) can pass on old disks.

A vacant seat, a removed node and a leader that is being removed are not waited for either. If one of them still runs and has the evidence, the shard stops when it is reached.

Nor is a follower in format 11. The question could be asked, but no follower can be excused in that format, and removing one needs the catalog. So one dead follower would keep a rebooted cluster down for good.
