# Why the overload trial kept only 7% of its rate on time

## The problem

The overload trial offers a *flood*: twice the highest rate at which 99.9% of renders are on time. In it, three regions on one machine of 8 cores finished only 7% of that rate on time. One region on cores of its own
had kept 72% to 135%. Either the followers collapse when there are more of them, or the trial was measuring something else.

## The queue was in the load generators

A render costs a load generator about 20 µs, since it plans the reads and checks every answer. A render costs the servers about 45. At twice the highest
rate the load generators therefore need four of the eight cores, and they do not get them. They go on starting renders on schedule, while replies
lie unread in their sockets. The followers see short waits, so they rightly refuse little.

Each row has two floods of 12 s, on three regions of two leaders and four followers. The first three ran at 1341b4e, and the last at 4728bbf.

| The servers' cores | Highest rate | On time in the flood, against that rate | Load generators' cores, used of available | Median render |
|---|---|---|---|---|
| All 8, shared | 93,000 | 5%, 2% | 3.4 and 3.6, shared | over 2 s |
| 4 | 85,000 | 11%, 16% | 3.9 of 4 | 1.8 s |
| 3 | 45,000 | 170%, 178% | 2.5 of 5 | 9 ms |
| 3, on another machine | 54,000 | 146%, 134% | 2.5 of 5 | 18 ms, 39 ms |

In the first row a follower used 0.15 cores, which is no more than at the highest rate, and the first error was the load generator's own: "too many renders were in flight".
**So the followers did not collapse, and we changed nothing in them.** `make bench-stalls` now gives the servers three eighths of the cores in its overload trial.

## Keeping the trial hard

A share above 100% means that the highest rate, at which 99.9% are on time, is far below the most that the servers can do. Twice that rate is then a mild
overload. [An earlier check](overload.md#the-second-design-priorities-and-a-threshold) made this objection, and it holds. So there is also a trial at three times the rate, which is about twice the most that the
servers finish, and both trials print the share of renders that failed. A flood in which none failed has tested nothing.

Three attempts went wrong.

- **Twice the load generator threads for the flood, and for the normal load after it.** Six clients at 70% are each too idle to batch their reads. They cost the servers more than
  three clients at 100%, so the load that was meant to be normal was too heavy. The trial at three times the rate still has this flaw, because of the next point.
- **The usual number of threads, at three times the rate.** Those threads saturated, and the trial kept 42% and 105%.
- **Twice the threads also while searching for the highest rate.** The highest rate fell to 14,000, and twice that was no overload at all.

**Not built:** shedding in the client. An application that is itself short of CPU makes all of its pages late, and no follower can see that. The client could refuse low
priorities when its own reads are slow. But it would have to tell a queue from a distant cluster, and the application has already spent CPU on a page by the time that it sends the page's reads.
The place to refuse such a page is where the application accepts it.

## The load generator now sends as the Rust client does

The load generator had two advantages over that client's defaults.

**A priority for each page.** We had thought that no default could tell which reads belong to one page. But an application parses a `Session` from the cookie once for each
request. So a session now draws a priority, and the reads that are given it share that.

| Option | Verdict |
|---|---|
| No priorities in the benchmark | That would be honest, but real users would still lose the first three seconds of an overload, and then all the reads of some connections. |
| A priority for each Tokio task | It needs no session. But a bulk job is one task too, and its reads must be retried instead of refused. |
| **A priority for each session** | A read with no session, a scan of a whole list, and a read `without_priority` are retried as before. |

The price is that a read with a session can now fail with `Overloaded` at once, where it used to be retried for ten seconds. The client retries it at another follower only if no
other follower is shedding load. So when a single follower refuses reads, the retries succeed and no page fails. The load generator does not make that retry. Its writes no longer name a priority, since the client's do not.

**Iterations 0.5 ms apart.** The load generator slept between iterations at any load. The client sends at once until 64 batches are in flight, and then on each tick of Tokio's millisecond timer. With `--route`
the load generator now does the same, from the same function. Stock clients and the look-aside cache keep the sleeps, so that no baseline gets worse.

`make bench PEAK_FLAGS="--warm-up 15 --seconds 5 --budget 68"`, alternating, on two machines of 8 cores:

| Renders/s for each core | One machine | The other |
|---|---|---|
| With sleeps of 0.5 ms | 27,900, 30,500, 31,300 | 29,600, 27,900, 27,200 |
| As the client sends | 31,800, 32,200, 25,300 | 30,300, 30,900, 33,300 |

The ratios run from 0.81 to 1.23, and their median is 1.08, so the figure is no worse. The median render at the highest rate rose from about 5 ms to about 8, since each round waits for a whole millisecond.
The sleeps had also been hiding a real cost: six clients at 2,300 renders/s each cost the servers 190 µs a render, because nearly every command is a packet and a wake-up.
A lower threshold than 64 would cut that, but it would also slow an application with that many tasks that each wait for their reply: each task could send only one batch in a millisecond. We did not try it.

## The starved follower

The trial with a follower that is starved of CPU had once been only 98.9% on time. In 35 more runs of 15 s, with up to ten on one cluster, 18 were under 99.9%. Each run now ends with [what the machine did](../benchmarks/python/late_seconds.py) in its late seconds, and that showed three causes.

- **The host took up to two of the machine's eight cores.** Every region was then late, with a fault or without. That accounts for the worst runs, all on one machine.
- **The runs' own writes grow the graph.** After seven runs, misses were 7.4% of reads, against 3.3% when the highest rate was measured. The load was no longer 70% of the highest rate, and a compaction was enough to make it late.
- **A load generator was probably short of a core.** Virginia's renders took 0.7 s for four seconds, while no follower had a queue to shed. The load generators now have their own cores in these trials too.

[Our guess](hedging.md#the-policy) had been that the starved follower got its traffic back while the others counted as busy. The share of reads that clients sent elsewhere hardly differed between good runs and most bad ones,
so that was not the main cause. The sequence is possible, though, and a test now shows it. So a follower that a client has *ejected* (stopped using for a while) five times in a row is ejected again even
if the others are busy. We have no measurement that shows a gain from this.

## The table before these changes

These ran at fec3985 with all 8 cores shared, at 62,000 renders/s, and the replay of [recorded stalls](../benchmarks/data/README.md) at 27,000. The last column is one run each at e8d6e74, with twice the followers' cache (sixteen times in the replay).
[The present table](../docs/benchmarks.md#when-a-machine-is-slow) runs at 85,000 on five cores, because the highest rate is higher when the load generators have their own cores. It is a harder trial, and misses its target more often.

| Fault | Each run | Before hedging |
|---|---|---|
| A follower stalls | 99.998%, 99.999%, 99.997% | 93.8% |
| A follower is starved | 100%, 98.9%, 99.999% | 53.0% |
| The recorded stalls | 100%, 100%, 100% | 89.9% |
| A leader stalls | 99.998% | 99.7% |
| A leader's disk is slow | 100% | 98.0% |
| A leader is killed | 100% | 100% |
| A cold restart | within 1 s | within 1 s |
| Twice the highest rate | 7% | 22% |

Two other series ran the faults of followers three times each. At fe6d8c5 their worst runs were 99.98% and 99.91%, and on a busy host at fec3985, 99.87% and 100%.
With no fault, `make bench` at fe6d8c5 gave 0.95, 0.96 and 0.99 times the renders for each core of the commit before hedging, and one pair at fec3985 gave 0.97 times the figure with `--no-hedging`.

Eight more cold restarts, at 60,000 renders/s on shared cores, were all 99% on time within 1 s. The restart that once took 7 s was of a single region with a larger graph, which we did not run again.

**With a slow disk**, renders were late for up to four seconds after the fault began, in seven runs of nine at 85,000 renders/s. We guessed that a follower had too many misses waiting to hedge them.
That was [one of three causes](second-copy.md#finding-a-slow-leader-when-few-hedges-can-be-sent).
