# Checking our changes to Raft in every state

**Problem.** [The rule for a returning voter](doubt.md) and [the rules for histories](histories.md) are our own changes to Raft,
so Raft's proof does not cover them. The simulator runs the real code, but it samples schedules, and a flaw that needs ten
particular steps in order can escape it. We wanted every schedule tried, at least within small bounds.

**Chosen:** a model of one shard in `crates/model-check`, explored breadth first by the `stateright` crate. A TLA+ model would be
shorter, but it would need Java and would not run under `cargo test`. Exploring the real store was not practical, because raft-rs's
state can be neither copied nor hashed. The price is that the model and the code can drift apart. We compared them line by line,
and changed the model wherever they differed.

Five invariants are checked in every state:

- No term has two primaries.
- No two replicas of one history commit different entries at one index.
- No loss is silent: no primary lacks an earlier commit, and if the last copy of a commit is gone, then the shard is seen to be lost.
- No history begins a second time from its first entry.
- A shard that is not lost has a voter that could win an election.

Five further searches show that commits are possible: after a bootstrap, after a repair from the log, after a repair from a
snapshot, after every node has restarted, and after a recovery.

## What it found

We suspected each of these while we wrote the model, because a model forces one to say exactly what every step does. The checker
then confirmed each with a trace. A, B and C are the voters.

1. **A heartbeat committed a wrong entry, after one fault.** A is a deposed primary with an uncommitted entry. B commits another
   entry at that index with C. C finds damage and starts again empty, while its connections stay up. It has forgotten the term, so it
   accepts A's entry. B still believes that C has B's entry, so B's next heartbeat tells C to commit that index. A rebuilding replica
   now takes no commit index from a heartbeat. `crates/store/tests/heartbeats.rs` replays the trace on the real store, and fails
   without the fix.
2. **An old disk of a recovery's sole voter elected itself.** It needs nobody's vote, so no filter applied, and it overwrote what the
   group had committed. A sole voter that restarts before the others are back is now marked as rebuilding.
3. **A deadlock, in the first design.** A rebuilding replica was not allowed to stand. If it had the longest log it also refused every
   vote, and after a restart the others needed its vote. It may now stand.
4. **A repeated bootstrap could hide a loss.** The command resumed an interrupted run as long as no replica had applied an entry.
   If the replicas that had applied entries were wiped, that condition held again. The model is safe if the command also refuses once
   any replica has a term.
5. **A limit that remains.** If a node is wiped after `liana bootstrap` has looked at it and before the order reaches it, the order
   clears its rebuilding flag. A second loss can then go unnoticed. The model assumes that no disk is lost in that interval.

## What fails without each rule

`liana-model-check counterexamples` prints a shortest trace for each rule, and `cargo test` asserts that each exists. The same
bounds have no violation with every rule in place.

TABLE1

## Bounds and states

TABLE2

## Making it fit

TEXT3

## What the model leaves out

- **Progress.** It shows that commits are possible and that some voter could win, but not that either happens. It has no clocks.
- **Old disks on a majority,** and the nonces and failover log that detect them afterwards. Followers and reads are absent too.
- **Changes of membership,** except the one that ends a recovery. That one is a single entry in the model, and joint consensus in the
  server. Learners exist only during a recovery, and a run has at most one recovery.
- **Unsynced writes,** except a primary's last entry. A follower's write and its sync are one step.
- **Raft's own machinery:** probing, flow control, leases, compaction, and snapshots in chunks. An append carries the log from index 1.
- **The choice of copy.** The entries from before a recovery are dropped, so the model does not say what a recovery keeps.
- `--trust-disk`, which switches the rule off on purpose.

The checker compares states by 64-bit hashes. Among 50 million states, the chance that any two collide is below 1 in 10,000.
