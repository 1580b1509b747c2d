# Model checking our changes to Raft

## The problem

[The rule for a restarted voter](recovering-voters.md) and [the rules for lost data](histories.md) are our own changes to Raft, so Raft's proof does not cover them. The simulator runs the real code, but it only samples schedules, and it can miss a bug that needs ten
particular steps in order. We wanted to try every schedule, at least within small bounds.

## The options

- **Explore the states of the real store.** This was not practical, because the state of raft-rs can be neither copied nor hashed.
- **Write a model in TLA+.** It would be shorter than one in Rust, but it would need Java, and would not run under `cargo test`.
- **Write a model of one shard in Rust,** and explore it breadth first with the `stateright` crate. We chose this, and the model is in `testing/model-check`.

The price of a model is that it can drift apart from the code. We compared the two line by line, and changed the model wherever they differed.

The checker tests five invariants in every state:

- No term has two primaries.
- No two replicas of one history commit different entries at one index.
- No loss is silent. That is, no primary lacks an entry that was committed earlier, and if the last copy of a committed entry is gone, then the shard is seen to be lost.
- No history begins a second time from its first entry.
- A shard that is not lost has a voter that could win an election.

Five further searches show that commits are possible: after a bootstrap, after a repair from the log, after a repair from a snapshot, after every node has restarted, and after a recovery.

## The bugs that it found

We suspected the first four of these while we wrote the model, because a model forces one to say exactly what every step does. The checker then confirmed each with a trace. A, B and C are the voters.

1. **A heartbeat committed a wrong entry, after only one fault.** A is a deposed primary with an uncommitted entry. B, with C's acknowledgment, commits another entry at that index. C then finds damage and starts again empty, while its connections stay up. C has forgotten B's term, so it
   accepts A's entry. B still believes that C has B's entry, so B's next heartbeat tells C to commit that index. A rebuilding replica now ignores the commit index in a heartbeat. `core/store/tests/heartbeats.rs` replays the trace on the real store, and fails without the fix.
2. **The sole voter of a recovery came back with an old disk, and elected itself.** A sole voter needs nobody's vote, so the filter on votes did not apply, and it overwrote what the group had since committed. A sole voter that restarts before the other voters are back is now marked as rebuilding.
3. **Our first design could deadlock.** A rebuilding replica was not allowed to campaign. If it had the longest log, it also refused its vote to every candidate, and after a restart the others needed that vote. It may now campaign.
4. **A repeated bootstrap could hide a loss.** `liana bootstrap` resumed an interrupted run as long as no replica had applied an entry. If the replicas that had applied entries were wiped, that condition held again. The command now also refuses once any replica has a term.
5. **One limit remains,** and it is the only trace that we did not foresee. A replica that is damaged before it has any entry quarantines no copy. So it still obeys a request to bootstrap that is already on its way, although it has forgotten its vote. If all three voters lose
   their disks in that interval, term 1 can be won twice. The model assumes that any damage cancels the request.

## What fails without each rule

`liana-model-check counterexamples` switches off each rule in turn, and prints a shortest trace that violates an invariant. `cargo test` asserts that each such trace exists. With every rule in place, the same bounds have no violation.

| The rule that is switched off | Steps | What happens |
|---|---|---|
| A recovering voter's vote counts only if all voters agree | 7 | A and B campaign in one term. A wins with C's vote, commits an entry, and is wiped. A then votes for B, which wins without the entry. |
| A recovering voter's acknowledgment counts only if all voters agree | 9 | B deposes A with C's vote. C is wiped and acknowledges A's entry, so A commits it. B commits another entry at that index. |
| A voter has recovered only when it applies an entry with its boot nonce | 9 | C votes for B and is wiped. C catches up with the deposed A and counts as recovered, so A commits an entry that B lacks. |
| A replica draws a new boot nonce when it starts again empty | 11 | B is damaged, replays an old entry that carries its nonce, and so stops rebuilding half-way. A is wiped, and nothing shows that the last committed entry is gone. |
| A unanimous vote counts only if a majority is intact | 12 | A and B commit an entry, and both lose their disks. All three voters then elect a primary with an empty log, which commits another entry. |
| A unanimous acknowledgment counts only if a majority is intact | 11 | B deposes A and commits an entry with C. B and C are wiped, and both acknowledge A's entry at the same index. |
| The rebuilding flag is saved on disk | 14 | All three voters lose an entry. B and C restart, and then look like an intact majority. |
| Only an operator bootstraps a shard | 18 | All three voters lose their disks. Two of them take that for a first start, and the history begins again. |
| A pre-vote for the present term is refused | 6 | A wins a term and is damaged. B still remembers its vote for A, so A wins the same term again. |
| A rebuilding replica ignores a heartbeat's commit index | 10 | Bug 1 above. |
| A sole voter that restarts is marked as rebuilding | 5 | Bug 2 above. |
| A rebuilding replica may campaign | 6 | Bug 3 above. |
| A bootstrap is refused after an election | 15 | Bug 4 above. |
| A request to bootstrap expires when the replica restarts | 14 | A and C commit an entry, and are wiped. A delayed request clears C's rebuilding flag, so B and C look like an intact majority. |

## The scenarios and their bounds

No scenario has a violation. Each has three voters unless its name says otherwise, and each allows any number of lost messages. *Delayed* is the number of messages that can be held back at a time. Under *Faults*, "any" fault is one of four: an old disk that is not detected, a rollback that is detected, a wiped disk, or damage.

| Scenario | Terms | Entries | Delayed | Restarts | Faults | States | Seconds |
|---|---|---|---|---|---|---|---|
| **In `cargo test`** | | | | | | | |
| `one-fault` | 2 | 2 | 0 | 0 | any one | 459,000 | 3 |
| `restarts` | 2 | 1 | 0 | any | any one | 558,000 | 5 |
| `delays` | 2 | 1 | 1 | 0 | one damage | 418,000 | 3 |
| `detected-losses` | 2 | 2 | 0 | 0 | wipes and damage without limit | 613,000 | 8 |
| `bootstrap` | 2 | 1 | 0 | any | wipes and damage without limit | 227,000 | 2 |
| `recovery` | 1 | 2 | 0 | 0 | any one | 143,000 | 1 |
| **Also in `make model-check`** | | | | | | | |
| `recovery-in-two-terms` | 2 | 2 | 0 | 0 | one old disk | 5,700,000 | 37 |
| `one-fault-at-a-time` | 2 | 1 | 0 | any | any, one at a time | 6,320,000 | 46 |
| `two-faults-in-turn` | 2 | 2 | 0 | 0 | any two, one at a time | 6,730,000 | 51 |
| `one-fault-and-restarts` | 2 | 2 | 0 | any | any one | 7,350,000 | 77 |
| `one-fault-in-three-terms` | 3 | 2 | 0 | 0 | any one | 4,560,000 | 42 |
| `one-fault-with-delays` | 2 | 1 | 1 | 0 | any one | 1,990,000 | 17 |
| `detected-losses-and-restarts` | 2 | 2 | 0 | any | wipes and damage without limit | 2,090,000 | 18 |
| `detected-losses-with-delays` | 2 | 1 | 1 | 0 | wipes and damage without limit | 23,900,000 | 273¹ |
| `rollbacks` | 2 | 1 | 0 | any | rollbacks, wipes and damage without limit | 12,000,000 | 80¹ |
| `bootstrap-with-two-entries` | 2 | 2 | 0 | any | wipes and damage without limit | 2,820,000 | 39 |
| `recovery-with-losses`, at any moment | 1 | 2 | 0 | any | wipes and damage without limit | 638,000 | 7 |
| `five-voters` | 2 | 1 | 0 | 0 | two wipes | 19,900,000 | 189¹ |

The times are from `liana-model-check explore --threads 2 NAME` (¹ with 3 threads), run once each, on a machine that was shared with builds and other tests. The largest run needed 4.4 GB. The counts of states vary slightly with the order of the search.

`liana-model-check sample` also takes 200,000 random walks of 200 steps through each of five wider scenarios. Those have three or five voters, five terms, four entries, two delayed messages, and no limit on restarts or faults. Their 107 million steps found nothing, but that is
weaker evidence than a full search. When we switched off six rules in turn, the walks through the first scenario found five of the six resulting bugs, and missed bug 1.

## Making the state space small enough

We expected to be able to explore three terms, three entries and one delayed message. That guess was wrong. The first model had 239,000 states with two terms, two entries, no delay and no fault, and with one more term it did not finish in 25 s. So we use many small scenarios in place of one
large one, and we reduce the states in four ways:

- **Nonces have no numeric values.** Each copy of a nonce is only marked as its node's present nonce or as an outdated one. So the number of restarts needs no bound.
- **A request and its reply are one step,** unless one of them is delayed. In a scenario with no delays, a whole round of pre-votes is one step too.
- **States that differ only in the nodes' names count as one state.** `stateright` offers this symmetry reduction only for its depth-first search, whose traces are long. So the state's `Hash` does the renaming.
- **Most scenarios start from a running cluster.** That saves the first election, and the entry with which the voters first finish recovering.

One more wrong guess is worth recording. Our first scenario for recovery had only one term, and it passed. But the test that switches off the rule of bug 2 then found no violation, because a restarted sole voter needs a second term in order to do harm. A scenario whose bounds are too small passes without any
warning. So each rule is tied to bounds within which its absence causes a violation.

## What the model leaves out

- **Progress.** The model shows that commits are possible and that some voter could win an election, but not that either will happen. It has no clocks.
- **Old disks on a majority of the voters,** and the nonces and the failover log that detect them afterwards. Followers and reads are absent too.
- **Membership changes,** except the one that ends a recovery. [A second model](../testing/model-check/src/moves.rs) has a move's joint consensus, eras and restored machines, with whole elections as its steps.
  Its two larger scenarios, of which one has five nodes, took 276 s of one core in `liana-model-check moves`, and have no violation.
  The scenario `replacement` has two processes of one name, and [a small model](../testing/model-check/src/marks.rs) has a resumed snapshot. The change that ends a recovery is a single entry in the model, but uses joint consensus in the server. Learners exist only during a recovery, and a run has at most one recovery.
- **Unsynced writes,** except a primary's last entry. A secondary's write and its sync are one step.
- **Raft's own machinery:** probing, flow control, leases, log compaction, and snapshots in chunks. In the model, an append carries the whole log from index 1.
- **The operator's choice of a copy to recover from.** The model drops the entries from before a recovery, so it does not say what a recovery keeps.
- **`--trust-disk`,** which switches off the rule for restarted voters on purpose.

The checker compares states by their 64-bit hashes. Among 50 million states, the chance that any two collide is below 1 in 10,000.
