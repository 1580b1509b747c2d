# A controller that repairs and balances the cluster

## The problem

With 400 leaders one is down most of the time, and at d155d02d every repair needed an operator. Three scripts showed it on real processes. Each figure is from one run.

| Event | At d155d02d | With the controller (b1f26ca6) |
|---|---|---|
| One of eight leaders dies. | 97 shards lacked a replica for good, and one neighbour had twice the primaries. | None lacked one within 400 s. The survivors had 36 or 37 primaries, and served 1,063 to 1,192 of 8,000 misses. |
| Two are dead, and one is removed. | 14 shards were sent to the other, and the command hung. | Done in 18 s, with none sent there. |
| Six leaders become eight. | The busiest went from 1,651 misses to 1,639 or 2,143. One new leader had no primary. | From 1,652 to 1,264, which is 1.05 of the mean. Each had 9 or 10 primaries. |

## Where it runs, and how it asks

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where? | A process of its own, which would need an admin's password and a supervisor. | In the worker that has the catalog's primary. A round is handed to another thread as a read is, so the simulator runs it with no code of its own. |
| How does it learn who is alive? | From the HTTP reports. They can get through while Raft's messages cannot, and the simulator has no HTTP. | By a survey on the leaders' own connections. With over 32 leaders, one deputy asks each cell. |
| Who accuses a leader? | The controller alone. One broken link would then move a leader's shards. | Most of its neighbours that answer. |
| How is a flapping leader judged? | By an unbroken absence, which it never has. | By the time missed, less the time heard. |
| How is an arrival seen? | By a write to the shard, as the tool does. | From the primary's applied state. An arrival stays valid across configs that leave the shard's placement alone, so other changes cannot starve it. |

## It records observations, and not decisions

The config says who is away or full, and what each shard's load was. The placement is a pure function of that. The alternative was a planner with private measurements, and then the tool, a dry run and a second
controller would each have undone the others' moves.

Two things stayed with the operator. Only the tool removes a leader, since that is irreversible and must wait for [the records](config-records.md). And `--no-wait` still means that nothing moves, so it now sets a flag that only repairs ignore.

## Why shards do not swing

- **Each step lowers one sum of squares**, over all leaders and the three measures. The old planner made a whole plan and began its first 32 moves. With three measures, a part of a plan can be worse than none, and the next plan would undo it. So the planner now stops after the moves that it may begin.
- **The loads change rarely.** They are the means of a period in which every sample was uneven, and are recorded only if some leader then comes 5% nearer to its share.
- **A gain in misses [must exceed its noise](bugs/chance-swings-shards.md).**

Three guesses were wrong.

| Guess | What showed it | The rule now |
|---|---|---|
| A shard that has just moved can be sampled like any other. | Its new replica had no rate yet, so it looked idle for one sample. Beside one hot shard, a second round of moves followed the first. | It keeps its earlier rate. |
| One miss a second is enough of a floor. | With a period of 5 s, shards in the simulator went on moving for chance differences. | The floor also has 100 misses for each period. |
| Counts always say enough. | With three shards on three leaders, a change of one home reshuffled every rank, and four stories lost their staging. | With under two shards for each leader, ranks wait for measurements. |

## The cost of planning

`cargo test --release --workspace --lib cost_of_planning -- --ignored --nocapture` runs the real controller over five regions with two copies, whose shards arrive at once. Each version ran once, on a machine with three times as many busy threads as cores.

| With 80 leaders in a region and 4,096 shards | Slowest round of the first search | Slowest round now | Configs | Copies |
|---|---|---|---|---|
| Idle | 2 ms | 15 ms | 0 | 0 |
| One leader is away. | 262 ms | 173 ms | 13 | 0 |
| It is repaired. | 188 ms | 331 ms | 6 | 100 |
| One leader is added. | 5 s | 293 ms | 10 | 521 |
| Twenty are added. | 5 s | 1 s | 30 | 1,653 |
| The misses become uneven. | 3 s | 13 s | 105 | 272 |

The search now leaves out the receivers that cannot gain, and all but the idlest of each other cell. The last row had 1,100 s in the first run and 950 s in the second, so its two times do not compare.

**Adding one leader copies five times its share.** The repair before it had left one cell 14% over, and replicas that are merely counted are evened out exactly, with both copies of each shard that changes its cell.
We guessed that evening out each cell first caused most of that, and sent counts to the idlest leader of any cell. That gained nothing: 515 copies became 521. A tolerance between cells is the next thing to try.

## Limits of the evidence

- `liana verify` kept all of its 28 checks through 20 faults in 270 s, with `repair-after 5s` on three regions of three leaders. The controller made 18 decisions in that run, and the config reached epoch 65.
- `liana-sim --controller` adds a rival controller that hears answers late, and may be deaf to one leader. 200 of its seeds passed, with 5,485 configs.
- Its first form compared the members with the config a second after the cluster had settled. In 2 of 300 seeds, the balancing had begun another move by then. It now compares them at once.
- Its leaders at first forgot their made-up shard sizes at a restart. A size then depended on where the shard was, and in seed 324 of 5aa9ec09 the shards never came to rest. The trial now reports the sizes again, as a server does.
- In seed 331 of that commit, a reader of a feed with 2 KiB of retention got a `TRIMMED` that the checker did not expect. That has [not been reproduced](untraced-failures.md#the-controller).
- [A later trial](fleet-trial.md) measured renders during repairs, and found three more ways in which shards swung. A repair with large shards has not been measured.
- The limit of 256 votes at once is a precaution for the loss of a large region. No run has shown that it is needed, or that it is low enough.
- A limit of two copies for each receiver was not built. [Copying few shards at a time protected nothing](reconfiguration.md), because the sender's window already paces the bytes.
