# Taking work from slow machines

## The problem

On rented machines, no size of cluster was 99.9% on time at the fixed load. We had built hedging for machines that *stop*, and those machines hardly ever did:
servers with over 40% of steal time had 0.04 stalls of 20 ms for each core and second, and none over 57 ms. They were *slow*, for minutes at a time.

Starving processes with signals reproduces it. A few starved nodes were hidden well. Two situations were not, and a large region meets both:

- **Both local copies of a shard are starved.** A miss then has nowhere to go. Placement is a ring, so two neighbours share half of their shards.
- **Over a quarter of the followers are starved.** Clients penalized at most a quarter, so the others kept getting reads, which were hedged, and then missed at the substitute.

## What lost

These were prototypes on d8c3579b, with the load generator's imitation of the client, on a shared machine. Each line has three runs of about 10 s. They were not committed.

| Five followers of twelve starved | Late, % |
|---|---|
| Unchanged | 0.22, 0.23, 0.28, and 0.16, 0.12, 0.16 |
| Hedge even when the others are busy | 0.31, 0.28, 0.67 |
| Four times the budget | 0.44, 0.51, 0.73 |
| Both, and hedge after 10 ms | 0.87, 0.71, 0.52 |
| Probation with pings, in place of penalties | 0.19, 0.16, 0.30 |
| **Penalize up to half** | **0.011, 0.003, 0.006** |

| Both copies starved | Late, % |
|---|---|
| Unchanged | 0.20, 0.72, 0.29 |
| Ten times the budget for hedged misses | 0.26, 1.51, 0.42 |
| That, and hedge after 8 ms | 0.39, 1.11, 1.34 |
| Divert misses to the copy with the lower mean wait | 0.17, 1.28, 0.66 |
| Move streams to that copy | 0.36, 1.56, 0.46 |
| **Move one copy away, by hand** | **0.006, 0, 0** |

So no earlier or larger hedge helped, and moving work did.

## What each change gained

The prototypes' machine was shared, and d8c3579b was 1.4% to 3.4% late there with both faults. On an idle machine, with the real clients, it was only 0.18% to 0.30%. So most of that lateness came from the crowd, or from the imitation.
[The benchmarks](../docs/benchmarks.md#on-noisy-hosts) have every run. These are the worst of three:

| Late, % | The proxy: all 40 s | The last 20 s | The Rust client: all 40 s | The last 20 s |
|---|---|---|---|---|
| d8c3579b | 0.22 | 0.18 | 0.30 | 0.22 |
| Clients avoid up to half, and queued misses are diverted | 0.11 | 0.11 | 0.17 | 0.14 |
| The controller acts too | 0.11 | 0.003 | 0.13 | 0 |

The second line also has all else that had changed since d8c3579b. We did not time its two changes apart, nor the controller's ranks, copies and slots. In the simulator, diverting saves a new connection's
queued misses a second wait for a hedge. Our first version let them go to the slow leader after all, as soon as the first hedges had made room there.

**The controller makes the first seconds worse.** In the first 20 s it was 0.16% to 0.26% late, against 0.10% to 0.22% with balancing paused. We guess that copying from a starved leader, and the new copy's cold cache, cost that. We
listed two runs by the second, and after eleven seconds they had one late render between them. So a spell of under half a minute gains nothing, and the target is missed over a whole run of 40 s.

## The signal

| Option | Verdict |
|---|---|
| Steal time | It misses a quota, and needs a hypervisor that reports it. Signals, by which we test, do not show in it. |
| The delay of the event loop's ticks | It grows with the node's own load. Relief would then cure it, the work would return, and so on. An overloaded region would also pass its load from node to node. |
| The followers' waits at each leader | The same loop, and no traffic reaches a node that has been relieved, so nothing shows its recovery. |
| **How much an idle thread oversleeps** | Chosen. It is the machine's, and hardly follows the load. It costs 40 wake-ups a second. |

We built only the last. It does not see a slow disk, which followers already avoid, nor a slow network.

**Our first limit was wrong.** It was twice the median, plus 3 ms. We had expected 2.2 ms for the ordinary nodes and 12 for the starved ones. They had 2.1 to 4.0, and 9 to 11, against a
limit of about 9. One follower took 20 s to be noticed. The limit is now 1.5 times the median, plus 3 ms. On real hosts, [it missed most of the starved machines](where-the-time-goes.md#what-stands-in-the-way).

## Why it cannot swing

A quota makes even this signal follow the load. So a node must be well for 30 s to get its work back, and that doubles with each relapse. The count of relapses is in the cluster config, and not in
the controller. We first meant to keep it in memory. But a slow leader that has the catalog's primary hands the controller away with it, and so would have made each new controller forget.

Copies never move back because of a recovery. And nothing is copied before the leader has been slow for as long as a copy would take, which is the rule for renting skis: it costs at most twice the best choice.

## Lending slots

| Option | Verdict |
|---|---|
| Take the slow follower's slots in the table of owners | Five followers would take 54 s at that table's pace, and each would get other slots back. Worse, a seat without slots counts as vacant. |
| List other owners in `CLUSTER SLOTS region` | Clients have already warmed each slot's substitute by rendezvous hashing. Ranges cannot say that in less than 300 KB, so the slots would go cold a second time. |
| **Tell clients who lends, and let them choose the substitute** | Chosen. It costs one field of `INFO`, and a few lines in each client. An older client ignores it. |

The same record returns a restarted follower's slots in four steps. One that restarts within about a second is never seen to be down, and still gets everything at once.

A story found that the slow follower itself counted among those that must have room, which made them look idler than they were.

Through the proxy, at 70% of the highest rate, one run of each build was 100% on time when a follower died and returned. So that row does not show the lateness that the imitation had. The p99 fell from 24 ms to 13.

## A hot shard

One leader on one core was offered 200,000 likes a second of one post, beside 4,000 other renders. The writes were already shed, by the follower's window and deadlines. But a leader applies an entry in one piece, and one
of 128 KiB takes 10 to 20 ms. And each tick of a follower moved its whole queue of 32,000 writes in memory, to take the late ones from its front.

Each line is one run of 12 s on an idle machine, so only a factor of five or so means anything.

| Change | Late, % | p99, ms | Likes saved |
|---|---|---|---|
| None | 0.52 | 89 | 90,000 |
| Ticks that do not move the queue | 1.31 | 107 | 78,000 |
| At most 4,096 unanswered commands on a connection | 1.12 | 102 | 83,000 |
| Entries of at most 256 commands | 0.25 | 67 | 94,000 |
| Such entries, and 4,096 commands | 0.15 | 49 | 82,000 |
| **Such entries, and such ticks** | **0.05** | **61** | **89,000** |
| Those two, and 8,192 commands | 0 | 52 | 74,000 |
| Those two, and a write costs eight times as much of an iteration's quota | 0.04 | 60 | 71,000 |
| Entries of 64, and such ticks | 0.004 | 49 | 78,000 |
| Such ticks, and a window that shrinks to 256 writes once a miss takes 10 ms | 0 | 40 | 91,000 |
| The same, with entries of 256 | 0 | 34 | 86,000 |

The narrow window did best. We left it out, because 256 writes in flight are under 3,000 a second across an ocean, and one slow disk would impose that. It needs a floor that follows the round trip.
The variants were constants, and are not committed: `ENTRY_COMMANDS`, `MAX_PENDING_REPLIES`, `JOB_BYTES`, `MIN_WRITES` and `SLOW_MISS`.

**A wrong guess.** On a crowded machine the limit on unanswered commands looked like the whole cure, from 8% late to none. A profile then showed the follower losing its core every 4 ms to other programs.

**Moving it apart.** A hot shard cannot be moved to relief, since every copy applies its writes. So its leaders count as slow, and the *other* shards leave. Counting its writes as load in the ordinary balancing would take
ten minutes, and would be vetoed by the uneven bytes. With four leaders, the run was 0.27% late in its first 20 s, and 0.013% in the last 5. We have no such run without the move.

## Not repeated

The floods of `make bench-stalls`, and the fleet's trial, have not been run since these changes. The quarter that clients used to avoid was a guard against overload, and it now applies only while the rest are busy or shed load.
