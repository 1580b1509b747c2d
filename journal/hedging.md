# Hedged reads in the clients

## The problem

One slow machine in forty made its whole region late, because each id has one follower and a render touches about five. We had [tried hedging once](tickets.md)
and removed it. That was a wrong conclusion: the trial had no slow follower in it, so there was nothing to gain. A later trial on real machines, with a follower that
stopped for 200 ms in every 2 s, took late renders from 1.32% to 0.043%. Hedging misses with no budget, in the same trial, made a loaded cluster ten times worse.

## Making it happen on one machine

`liana fault` gained `stall`, `starve`, `slow-disk` and `replay`, and `make bench-stalls` runs them.

- **Stalls and quotas are signals.** A control group would be the real thing, but it needs root, and differs between its two versions. The quota reads each thread's CPU
  time every millisecond, and an overrun is repaid from later periods.
- **"A third of the CPU that it needs" is measured.** A first idea was to stop the follower for two thirds of the time. But a follower that is 20% busy loses no CPU that way.
  The script takes a third of what the follower used in a calm run just before.
- **The slow disk is a preloaded library**, so the node still has no fault hooks. The leader's reads of the page cache bypass libc, so the library refuses them with seccomp.
  That changes how a healthy leader reads, and is why `liana dev` needs `--disk-faults`.
- **Our first table was too easy.** Four followers with a quarter of the graph each had 99.2% hits. They now share the cache that `make bench` gives to two, and have 97%.

## The policy

[The rules](../docs/hedging.md) are on their own page. Only the chosen design was built; the reasons against the others are arithmetic.

| Option | Result |
|---|---|
| Hedge each read after 20 ms, and nothing more | One follower in four that stalls for a tenth of the time needs hedges for 2.5% of all reads, and a starved one for far more than the budget. |
| Hedge when a follower has been silent for 20 ms | A starved follower is not silent. It answers steadily, from a queue that grows. |
| Wait for a percentile of recent latency | With tickets, a first reply takes about a millisecond, so the percentile would be far below the noise of a busy machine. The ceiling would decide in any case. |
| **Hedge when a reply has been owed for 20 ms, and send new reads elsewhere** | Only the first 20 ms of a stall cost hedges: 0.19% of reads, while 3% avoided the follower. |

**The monitor counts ticks, and reads no clock.** A client that has itself been stopped for 50 ms finds every reply overdue. With ticks, it reads its sockets three more times before it
blames anyone. The hit path also needs no timer and no timestamp, only two counters for each follower.

**Overload is judged by the other followers.** A starved follower answers `OVERLOADED` too, and must still lose its traffic. So only another follower's refusal stops hedging.
Penalties that are already running are left to end, because ending them would return a quarter of the reads to a follower that cannot serve them.

**Our first rule for overload was too weak.** It waited until most followers were late, or one had refused a read. `make bench` showed the fault: after one trial above the highest rate, trials just
below it failed too. Near saturation, one of two followers is often late alone. Its reads then miss at the other, which is as busy. So reads now move only if most of the other followers have lately been answering within 10 ms.

The same runs showed a second fault, in the record of versions. With answers a second late, reads of a changing item overtook each other at one follower, and each such answer was discarded and sent again.
Those reads overlapped, so neither answer goes back. The client now keeps them.

| `liana bench run` at about 1.5 times the highest rate, five regions on 8 cores, one run each | Hedged | Repeated as too old | Kept off a follower |
|---|---|---|---|
| Before (0b1c8db) | 1.9% | 12.1% | 14.7% |
| After | 0.37% | 0.27% | 1.1% |

So "no hedges under overload" is not exact: a few are sent before the signs of overload arrive.

**That rule may have a price, and it is still open.** Afterwards, one run in six with a starved follower was only 98.9% on time; none of five before had been under 99.9%. We did not diagnose it. Our guess is that the
other three followers, which carry a third more, counted as busy when the starved one's penalty ended, so it kept its traffic for a while. If so, a follower with a long penalty should be ejected again even when the others are busy.
[A later entry](overload-trial.md#the-starved-follower) has the diagnosis.

## Never going back

The dangerous answer is often not the hedge. It is the next answer from the owner, which has just woken and is 200 ms behind. So every answer is checked, and not only hedges.

| Option | Result |
|---|---|
| A fixed table in which colliding items share the highest version | It never forgets, but an item that was last written long ago is always below its slot's version, and could never be returned. |
| A table with least-recently-used eviction | A crawl pushes out exactly the items that matter. |
| **A table that forgets its lowest versions** | Versions rise with time, so it keeps the items that were written last, and only those differ between followers. |

**Absent objects were the hard part.** "Absent" has no version. Our first rule believed it only from the follower that had shown the object. Reading the history checker showed a second
case: after "absent", a stale follower can show a version from before the delete that the client never saw. So a change in either direction is believed only from the same connection, or from a `FRESH` read.

In calm runs 0.001% of reads are repeated. With the comparison of versions removed, `liana verify --hedging --scenarios pause-beside-stale` reported 155 violations of promise 8 in 20 s,
and the simulator's story failed too. The story has its own small driver around the shared policy, so that no existing seed changed. Only `liana verify` runs the real client.

Each answer costs a cache miss in that table, which was 7.6% of the generator's CPU by `perf`. Removing the lookup's branches changed nothing. Fetching the buckets for a whole batch
of replies first, so that the misses overlap, brought it to under 5%.

## What the generator did that the client did not

| The generator | Now |
|---|---|
| Gathered reads for 0.1 ms for each follower, which the client did only on request | Both do so by default, while 64 or more batches are in flight. A bulk job with exactly that many is slowed, and can opt out. |
| Had up to eight connections for writes to each follower, with replies in order | It has one, with tickets. The median write fell from 690 to 400 ms. Loading the graph keeps its several connections. |
| Sends once in each turn of 0.5 ms | It [now sends when the client would](overload-trial.md#the-generator-now-sends-as-the-rust-client-does). |
| Gives each page a priority | The client now does too, for the reads of one session. |

The generator also does less than the client in one way: once it has hedged a read, it ignores the first follower's answer.

## Python and TypeScript

redis-py gives each call a connection to itself, and ioredis drops pushes that it does not know, so neither can take tickets for many callers. And without tickets, a client cannot tell a stalled follower from a miss.
Both clients now have their own connections. Python parses with hiredis, and TypeScript has a parser of 80 lines.

- **A wrong first try** (a0a614b) ran the blocking Python client on a background thread with an event loop. On a heavily shared machine it reached 11% to 17% of raw commands, because each call woke two threads.
  Now one of the waiting callers polls the sockets for all.
- **Our own sockets did not make TypeScript faster at first**: 38% to 54% of raw commands, with a quarter of the time in the garbage collector. We replaced a `Map` that served as a queue,
  two `Map`s for each batch, `bigint` slots and object spreads, all in one step, and it passed 100%. We do not know which of those mattered most.

[The benchmarks](../docs/benchmarks.md#when-a-machine-is-slow) have the figures.
