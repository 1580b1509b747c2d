# Checking our changes to Raft in every state

**Problem.** [The rule for a returning voter](recovering-voters.md) and [the rules for histories](histories.md) are our own changes to Raft,
so Raft's proof does not cover them. The simulator runs the real code, but it samples schedules, and a flaw that needs ten
particular steps in order can escape it. We wanted every schedule tried, at least within small bounds.

**Chosen:** a model of one shard in `testing/model-check`, explored breadth first by the `stateright` crate. A TLA+ model would be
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

We suspected the first four of these while we wrote the model, because a model forces one to say exactly what every step does. The checker
then confirmed each with a trace. A, B and C are the voters.

1. **A heartbeat committed a wrong entry, after one fault.** A is a deposed primary with an uncommitted entry. B commits another
   entry at that index with C. C finds damage and starts again empty, while its connections stay up. It has forgotten the term, so it
   accepts A's entry. B still believes that C has B's entry, so B's next heartbeat tells C to commit that index. A rebuilding replica
   now takes no commit index from a heartbeat. `core/store/tests/heartbeats.rs` replays the trace on the real store, and fails
   without the fix.
2. **An old disk of a recovery's sole voter elected itself.** It needs nobody's vote, so no filter applied, and it overwrote what the
   group had committed. A sole voter that restarts before the others are back is now marked as rebuilding.
3. **A deadlock, in the first design.** A rebuilding replica was not allowed to stand. If it had the longest log it also refused every
   vote, and after a restart the others needed its vote. It may now stand.
4. **A repeated bootstrap could hide a loss.** The command resumed an interrupted run as long as no replica had applied an entry.
   If the replicas that had applied entries were wiped, that condition held again. The command now also refuses once any replica has
   a term.
5. **A limit that remains,** and the only trace that we did not foresee. A replica that is damaged before it has any entry sets no copy
   aside, so it still obeys an order to bootstrap that is on its way, although it has forgotten its vote. If all three voters lose
   their disks in that interval, term 1 can be won twice. The model assumes that any damage cancels the order.

## What fails without each rule

`liana-model-check counterexamples` prints a shortest trace for each rule, and `cargo test` asserts that each exists. The same
bounds have no violation with every rule in place.

| Without | Steps | What happens |
|---|---|---|
| The filter on votes | 7 | A and B stand in one term. A wins with C, commits, and is wiped. A then votes for B, which wins without the entry. |
| The filter on acknowledgments | 9 | B deposes A with C's vote. C is wiped and acknowledges A's entry, so A commits it. B commits another at that index. |
| The boot nonce | 9 | C votes for B and is wiped. C catches up with the deposed A and counts as caught up, so A commits an entry that B lacks. |
| A new nonce after a reset | 11 | B is damaged, replays an old entry that carries its nonce, and stops rebuilding half-way. A is wiped, and nothing shows that the last commit is gone. |
| An intact majority behind a unanimous vote | 12 | A and B commit, and both lose their disks. All three then elect a primary with an empty log, which commits another entry. |
| An intact majority behind a unanimous acknowledgment | 11 | B deposes A and commits with C. B and C are wiped, and both acknowledge A's entry at the same index. |
| A durable rebuilding flag | 14 | All three lose an entry. B and C restart, and look like an intact majority. |
| An explicit bootstrap | 18 | All three lose their disks. Two of them take that for a first start, and the history begins again. |
| The refusal of a pre-vote for the present term | 6 | A wins a term and is damaged. B still has its vote for A, so A wins the same term again. |
| Ignoring a heartbeat's commit index while rebuilding | 10 | Finding 1. |
| Marking a restarted sole voter as rebuilding | 5 | Finding 2. |
| Letting a rebuilding replica stand | 6 | Finding 3. |
| The refusal to bootstrap after an election | 15 | Finding 4. |
| The expiry of an order to bootstrap at a restart | 14 | A and C commit, and are wiped. A late order clears C's flag, so B and C look like an intact majority. |

## Bounds and states

No scenario has a violation. Each has three voters unless it says otherwise, and any number of lost messages. *Delayed* is the
number of messages that can be held back at a time. *Any fault* is an undetected old disk, a detected rollback, a wipe or damage.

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

The times are from `liana-model-check explore --threads 2 NAME` (¹ with 3 threads), once each, on a machine that was shared with builds
and other tests. The largest run needed 4.4 GB. The counts vary slightly with the order of the search.

`liana-model-check sample` also takes 200,000 random walks of 200 steps through each of five wider scenarios: three or five voters,
five terms, four entries, two delayed messages, and no limit on restarts or faults. Their 107 million steps found nothing. That is
weaker evidence. With a rule switched off, the walks through the first scenario found five of the six flaws that we tried, but not finding 1.

## Making it fit

We expected three terms, three entries and a delayed message to fit. They did not: the first model had 239,000 states with two terms,
two entries, no delay and no fault, and did not finish in 25 s with one more term. So there are many small scenarios in place of one
large one, and these reductions:

- **Nonces have no numbers.** A copy of a nonce is either its node's present one or outdated, so restarts need no bound.
- **A request and its reply are one step,** unless one of them is delayed. With no delays, a round of pre-votes is one step too.
- **States that differ only in the nodes' names are one state.** `stateright` offers this only for its depth-first search, whose traces
  are long, so the state's `Hash` does the renaming.
- **Most scenarios start from a running cluster,** which saves the first election and the entry that ends the first recovering state.

One wrong guess is worth keeping. The first scenario for recovery had one term, and passed. The test that switches off the rule of
finding 2 then failed, because a restarted sole voter needs a second term to do harm. Bounds that are too small pass in silence, so
each rule is tied to bounds in which its absence shows.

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
