# Hedged reads in the clients

## The problem

One slow machine in forty made its whole region late, because each id belongs to one follower and a render touches about five followers. We had [tried hedging once](tickets.md)
and removed it. That conclusion was wrong: the trial had no slow follower in it, so there was nothing to gain. In a later trial on real machines, one follower
stopped for 200 ms in every 2 s, and hedging took the late renders from 1.32% to 0.043%. In the same trial, hedging misses with no budget made a loaded cluster ten times worse.

## Reproducing slow machines on one machine

We added the faults `stall`, `starve`, `slow-disk` and `replay` to `liana fault`, and `make bench-stalls` runs them.

- **Stalls and CPU quotas are imposed with signals.** A control group would be more realistic, but it needs root, and its two versions differ. Our quota reads each thread's CPU time every millisecond, and takes any overrun out of later periods.
- **A starved follower gets a third of the CPU that it needs, and we measure that need.** Our first idea was to stop the follower for two thirds of the time. But a follower that is 20% busy loses no CPU that way. So the script gives it a third of what it used in a run without faults just before.
- **The slow disk is a preloaded library**, so the node itself still has no fault hooks. The leader's reads of the page cache bypass libc, so the library uses seccomp to refuse them. That changes how a healthy leader reads, which is why `liana dev` does it only with `--disk-faults`.
- **Our first set of trials was too easy.** Four followers that each cached a quarter of the graph had 99.2% hits. They now share the cache memory that `make bench` gives to two followers, and have 97%.

## The policy

[The rules](../docs/use/hedging.md) are on their own page. We built only the chosen design, and rejected the others by arithmetic.

| Option | Result |
|---|---|
| Hedge each read after 20 ms, and nothing more | If one follower in four stalls for a tenth of the time, 2.5% of all reads need hedges. A starved follower needs far more than the budget. |
| Hedge when a follower has been silent for 20 ms | A starved follower is not silent. It answers steadily, from a queue that keeps growing. |
| Wait for a percentile of recent latency | With tickets, a first reply takes about a millisecond, so the percentile would be far below the noise of a busy machine. A fixed bound on the wait would decide in any case. |
| **Hedge when a reply has been outstanding for 20 ms, and send new reads to other followers** | Chosen. Only the first 20 ms of a stall cost hedges. In a trial, 0.19% of reads were hedged, while 3% avoided the slow follower. |

**The client's monitor counts ticks, and does not read the clock.** By the clock, a client that has itself been stopped for 50 ms would find every reply overdue. With ticks, it reads its sockets three more times before it
blames any follower. The path of a hit also needs no timer and no timestamp, but only two counters for each follower.

**The client judges overload by the other followers.** Hedging must stop when the whole cluster is overloaded. But a starved follower answers `OVERLOADED` too, and must still lose its traffic. So only a refusal by another follower stops hedging.
A follower that is already being avoided stays avoided until its penalty ends. Ending the penalty early would return a quarter of the reads to a follower that cannot serve them.

**Our first rule for detecting overload was too weak.** It waited until most followers were late, or one had refused a read. `make bench` showed the flaw: after one trial above the highest rate, trials just
below that rate failed too. Near saturation, one of two followers is often late while the other is not. Its reads then move to the other follower, where they miss, although that follower is just as busy. So reads now move only if most of the other followers have lately been answering within 10 ms.

The same runs showed a second flaw, in the client's record of the versions that it has seen. When answers were a second late, reads of a changing item overtook each other at one follower, and the client discarded each older answer and sent the read again.
But those reads were concurrent, so neither answer goes back in time. The client now keeps both.

| `liana bench run` at about 1.5 times the highest rate, five regions on 8 cores, one run each | Hedged | Repeated as too old | Sent elsewhere to avoid a follower |
|---|---|---|---|
| Before (0b1c8db) | 1.9% | 12.1% | 14.7% |
| After | 0.37% | 0.27% | 1.1% |

So it is not exactly true that no read is hedged under overload. A few hedges are sent before the signs of overload arrive.

**We suspected that this rule had a cost.** Afterwards, one run in six with a starved follower was only 98.9% on time, while none of five runs before had been under 99.9%. We did not diagnose it then. We guessed that the
other three followers, which carry a third more, counted as busy when the starved follower's penalty ended, so that it kept its traffic for a while. In that case, a follower with a long penalty should be ejected again even when the others are busy.
[A later entry](overload-trial.md#the-starved-follower) has the diagnosis.

## Never going back

A client that reads from several followers must not return an older version than it has already returned. The dangerous answer is often not the hedge. It is the next answer from the id's owner, which has just resumed and is 200 ms behind. So the client checks every answer against a table of the versions that it has seen, and not only the hedges.

| Option | Result |
|---|---|
| A fixed table in which colliding items share the highest version | It never forgets. But an item that was last written long ago is always below its bucket's version, and could never be returned. |
| A table with least-recently-used eviction | A crawl pushes out exactly the items that matter. |
| **A table that forgets its lowest versions** | Chosen. Versions rise with time, so it keeps the items that were written last, and only those differ between followers. |

**Absent objects were the hard part**, because the answer "absent" has no version. Our first rule accepted that answer only from the follower that had shown the object. Reading the history checker's code showed us a second
case. After "absent", a stale follower can show a version from before the delete, which the client never saw. So the client accepts a change in either direction only from the same connection, or from a `FRESH` read.

In runs without faults, 0.001% of reads are repeated. When we removed the comparison of versions, `liana verify --hedging --scenarios hedge-to-stale-follower` reported 155 violations of promise 8 in 20 s,
and the simulator's story failed too. That story has its own small driver around the shared policy, so that no existing seed changed. Only `liana verify` runs the real client.

Each answer costs a processor cache miss in that table, which took 7.6% of the load generator's CPU according to `perf`. Removing the lookup's branches changed nothing. Prefetching the buckets for a whole batch
of replies, so that the misses overlap, brought it to under 5%.

## Where the load generator differed from the client

| What the load generator did, and the client did not | Now |
|---|---|
| It held reads for 0.1 ms for each follower, to batch them. The client did that only on request. | Both do so by default, while 64 or more batches are in flight. A bulk job with exactly that many in flight is slowed, and can opt out. |
| It had up to eight connections for writes to each follower, with replies in order. | It has one, with tickets. The median write fell from 690 to 400 ms. Loading the graph still uses several connections. |
| It sent once in each iteration of 0.5 ms. | It [now sends when the client would](overload-trial.md#the-load-generator-now-sends-as-the-rust-client-does). |
| It gave each page a priority. | The client now does too, for the reads of one session. |

In one way the load generator does less than the client. Once it has hedged a read, it ignores the first follower's answer.

## Python and TypeScript

redis-py gives each call a connection to itself, and ioredis drops push messages that it does not know, so neither library can use tickets for many callers. And without tickets, a client cannot tell a stalled follower from a slow miss.
So both of our clients now implement their own connections. The Python client parses with hiredis, and the TypeScript client has a parser of 80 lines.

- **Our first attempt in Python was wrong** (a0a614b). It ran the blocking client on a background thread with an event loop. On a heavily shared machine, that reached only 11% to 17% of the rate of raw commands, because each call woke two threads. Now one of the waiting callers polls the sockets for all of them.
- **Our own sockets did not make TypeScript faster at first.** It reached 38% to 54% of the rate of raw commands, with a quarter of the time in the garbage collector. In one step we replaced a `Map` that served as a queue,
  two `Map`s for each batch, `bigint` slots and object spreads, and it then passed 100%. We do not know which of those changes mattered most.

[The benchmarks](../docs/benchmarks.md#when-a-machine-is-slow) have the figures.
