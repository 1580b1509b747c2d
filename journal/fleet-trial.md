# Trying the controller on a fleet

## The problem

[The controller](controller.md) and [the seats](slots-and-seats.md) had been tried one event at a time, in small clusters. Nothing showed whether renders stay on time through a fleet's whole routine, and three suspicions were open.

## The trial

`make measure-fleet` runs five regions, each with twelve leaders, eight followers and eight seats.

- **The upgrade comes first,** since format 10 has no controller and no seats. The highest rate is searched beforehand, on a cluster of the new format with all 140 processes.
- **The load is a series of generators, of five seconds each.** One generator reads the slots only once, so it would never use a new seat. Liana's Rust client reads them every five seconds.
- **A dead leader's neighbour is among those that restart.** That is the hardest restart that `--may-stop` allows.

These runs had 8,000 users and a fixed rate, on 32 cores that other work kept overloaded. None is the whole trial.

| Run | Renders/s | Load average | On time in the worst region | Outcome |
|---|---|---|---|---|
| 29eaef6f, up to the second death | 4,900 | About 190 | 99.960% | All 140 nodes were upgraded in 281 s. The script then misread the status, and stopped. |
| 29eaef6f, with no upgrade and three deaths | 7,000 | About 170 | 99.912% | Each dead leader was rebuilt within 15 to 20 s, and all 241 shards ended with ten current replicas. `liana verify` kept 23 checks, and left five untested. |
| With the rule of 13a30e56, up to the followers' upgrade | 7,000 | About 400 | **94.985%** | The servers got six cores where the first run had used over nine. The status stayed unhealthy for two minutes, which ended the run. |

In one more run, [`liana dev` did not start](untraced-failures.md#the-controller). The lone death and the feed's consumers were added after the second run, to test promise 6 and the feed.

Most late renders of the first two runs had one of two causes.

- **Declaring 40 seats in about twelve seconds,** with one command and one config each, made about 1% of renders late meanwhile. We did not find out whether the commands or the configs cost more.
- **`--may-stop` counts voters, and not a region's copies.** It let a dead leader's neighbour stop, so both local copies of some shards were down, and their misses left the region. That made about 35 renders late in three seconds.

## The whole trial

Both runs had `LENGTH=600` and their data on tmpfs, and both failed. The first shared its 32 cores with tests. The second had an idle machine, where the search found twice the rate, so the trial kept 27 cores busy on average.
Its search ran apart, and gave `RATE`.

| On time in the worst region; the step's seconds | d3a02707, at 75,600 renders/s | ed53cd5e, at 158,700 |
|---|---|---|
| Nothing changes, and every node runs d155d02d. | 97.96%; 12 | 99.33%; 12 |
| Every leader is upgraded. | 99.84%; 352 | 99.76%; 413 |
| Every follower is upgraded. | 97.13%; 103 | 99.74%; 44 |
| The upgrade is finalised, and seats are declared. | 97.55%; 23 | 99.44%; 17 |
| The followers are halved. | 99.82%; 33 | 99.99%; 31 |
| A leader dies. | 99.69%; 21 | 99.96%; 22 |
| Three more die, and nine restart. | 99.60%; 64 | 99.98%; 58 |
| Five leaders are added. | 99.44%; 35 | 97.58%; 36 |
| The followers are doubled. | 99.40%; 37 | 99.96%; 40 |
| The whole run | **99.28%**; 680 | **99.75%**; 673 |
| From an acknowledgment to the feed's consumer: median, p99 and longest, s | 0.42, **40**, 55 | 0.11, **1.7**, 6.3 |
| `liana check` | No differences | Stopped, at the run's 855th second |

**The steps outlast `LENGTH` even on an idle machine,** and its default is 540. `liana verify` then ends while half of the followers are away, and reports an unfinished recording.

**Were the servers or the consumers behind?** We expected that a hot shard outran the consumer that reads 50 entries at a time. The second run's history does not bear that out.
These ages count from a change's version, and include the times of faults.

| Reader | Median, p99 and longest, s | Shards with a change older than 2 s, of 240 |
|---|---|---|
| All shards, with `COUNT 10000` | 0.35, 3.8, 14 | 19 |
| All shards, with `COUNT 50` | 0.35, 2.6, 18 | 26 |
| The next change of one shard at a time, at one follower in Virginia | 0.20, 0.42, 0.61 | 0 |

Both consumers fell behind in the same two half minutes, from 120 s and from 240 s, when leaders were restarting and the followers still ran d155d02d. After the upgrade, each half minute's p90 was at most 0.3 s.
The consumers read different followers, so that points to the servers during restarts, and not to a consumer that is too slow. It is not proof: the two share a process, and the third reader saw no delay, though it ignored reads that got no entry. The cause is untraced.

## Three ways in which shards did swing

**A shard's size depended on its leader.** It was that of the largest replica. So one leader that was behind with its compactions moved shards in every region, and each move changed the sizes again.
The table counts copies in the controller's own tests. Its last two columns are from `copies_while_sizes_depend_on_leaders`, with three regions and twenty periods of 700 s, where each leader's replicas take one to four times the space.

| A shard's size | Four leaders in turn take twice the space | Lasting differences, one copy | Two copies |
|---|---|---|---|
| The largest replica's | 302 | 310, and still moving | 21 |
| The median replica's | 0 | 300, at rest after twelve periods | 33 |
| The earlier size, unless all replicas are larger or all smaller (chosen) | 0 | 147, at rest after seven | 9 |

We expected the chosen rule to rest within six periods, and it does not. It weakens the feedback, but a move can still take away the only replica that bounded a size.

The other two were found by `liana-sim --controller`. Seeds 300 to 799 passed at 29eaef6f, and four of seeds 800 to 1299 failed at f3ce45ae.

| Cause | Fix | Seeds that then passed |
|---|---|---|
| A move gained as much in bytes as it cost in misses, so noise reversed it in the next period. | The region as a whole must keep half of what the outlying leader gains. | 807, 996 |
| With a floor of 100 misses in a period, chance changes a shard's load by 5%, which is enough to move it. | None. A floor of 1,000 (a4bfca7b) passed seed 1246, but hid real differences: the process test of a busy leader failed five times of five, so it was reverted. | None |

**Seeds 986 and 1246 still failed at 13a30e56.** In 1246 a shard swings with the noise of five-second periods. The controller now [compares the gain with its own noise](bugs/chance-swings-shards.md).
Seed 986 fails with the higher floor too. Its shards then rest twelve seconds into the wait, but its slots are still moving when the trial's 120 s end. At a 32nd of a region's slots every four seconds, an exchange of all of them takes 128 s. [The trial was wrong](bugs/trial-misjudges-rest.md).

## The cost of planning

The 13 s that one round once took at 400 leaders did not recur, so it was probably due to that machine's load. These are the slowest rounds of `cost_of_planning`, from one run each, on a busy machine.

| With 400 leaders and 4,096 shards | 29eaef6f | f3ce45ae |
|---|---|---|
| A leader is repaired. | 74 ms | 45 ms |
| Twenty are added. | 171 ms | 115 ms |
| The misses become uneven. | 456 ms | 193 ms |

The planner now indexes leaders by id, and tries only first copies for misses and primaries. The report no longer plans the balancing to find the repairs. These were not timed apart.

A round blocks no serving thread. It shares one leader's thread for the pages of scans and purges, and a repair waits for the round that is running.

## Late changes during the upgrade

In the whole trial on an idle machine, 4% of the changes took over a second to reach `liana verify`, and up to 6 s. The cause is untraced. They came during the leaders' upgrade, in which each restart counts as a fault, and the feed's second is promised only with no fault.
