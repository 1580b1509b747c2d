# When to shed load, and what to shed

## The problem

Replies come in order, so once misses queue for more than 100 ms, every render on that connection is late, even one that has only hits. The useful work then falls to nothing.

## The first design: an overloaded state and a normal state

We reasoned about three options:

- *Always keep the queue short.* A client that pipelines a hundred thousand cold reads would then get errors from a healthy cluster.
- *Shed only at the memory limit.* The queue then stays half a second long, and nothing is on time.
- *Have two states.* When a queue has held over 150 ms of work for 2 s, shedding starts. The queue is then kept to 20 ms, until nothing has been shed for a second.

At first we chose two states, for both of a follower's queues: the misses that wait for leaders, and the commands that wait to be read.

We tested it with one region on two cores, offered twice its highest rate. The result is the rate of renders on time, as a share of that highest rate.

| Attempt | Result | Why |
|---|---|---|
| Judge a connection to be backlogged if its socket is never emptied | 1% | The socket was always emptied. TCP's window let through less than the follower takes in one read, while a second's worth of commands waited in the client. |
| Read a connection's whole backlog at once, and timestamp it | 1 to 2% | Shedding seldom started. The backlog moved back and forth between the two queues, and each dip in a queue reset its 2 s. |
| Ignore the dips, and refuse any command that has waited 20 ms | | We never ran this alone. A render is 3 to 6 commands, and if each has an even chance of being refused, almost no render completes. |
| Serve some connections completely and refuse the others, reading 32 KiB in an iteration | about 40% once shedding is on | Refusing commands took most of each iteration. |
| The same, with 256 KiB in an iteration | about 70% once shedding is on; **1% with clients that route** | See below. |

A routed render succeeds only if both followers favour the same client. Followers ranked clients by address, on which they agree, and then by the order of connecting, on which they do not. In this test every client had the same address. That is the likely cause of the failure,
but we did not confirm it. In any case, this design loses the first 2 to 4 s of an overload.

At the time we concluded that the server cannot see which commands make up one render, and that to reach 80% the application would have to reduce its own load. The first half is true. But the application can tell the server.

## The second design: priorities and a threshold

Any command may name a priority, and an application gives the same priority to all the commands of a page. A follower raises a priority threshold until commands wait about 18 ms, and refuses the commands below it. Followers need not agree on anything. Their thresholds settle at about the same level, so they refuse the
same pages, and they do so in the first round, before any work is spent on those pages. A command with no priority takes its connection's priority. WeChat's DAGOR uses the same idea.

One rule replaced the rules of both queues, because a render waits for the sum of the two. We changed three more things:

- *The wait for leaders is measured from the answers that arrive.* If we counted the misses that are still waiting, one dead leader in ten could raise the threshold for every read.
- *The length of an iteration counts as waiting.* With thousands of connections, no single connection has a backlog.
- *Writes are shed too, but only while reads are.* Twice the usual writes would take a leader's whole thread, and no miss would be answered, however many reads were refused.

The table gives the rate of renders on time at twice the highest rate, as a share of that highest rate, over the first 12 s of the overload. It ran on twelve cores of a busy machine.

| Attempt | Three regions | One region, with more load generators |
|---|---|---|
| The two states above | 2% | |
| The threshold, with a target wait of 12 ms | 83%, 61%, 87%, 47% | |
| The load generator sends while it works through a backlog of replies | 75% | 84%, 85% |
| A target wait of 20 ms | | 95%, 86% |
| Stock clients: no priorities, no routing | 94%, 79% | 50% |

The stock clients' figures are shares of the routing clients' highest rate, which is above their own. Stock clients lose all of the first three seconds. We accepted that, since it is the cost of serving a long pipeline without errors.

**We wrongly guessed that the 47% came from an oscillating threshold.** A trace showed the threshold steady, with waits of 12 ms, while renders took 100. The queue was in the load generator, which handled megabytes of replies before it sent anything. So the load generator, the followers and the leader passed
one large convoy of work around, and each was idle half the time. Our own machine was also short of cores for the load generators at twice the rate.

**A target of 12 ms was a trap**, because it is less than commands wait at the highest rate that the servers can carry. Once a brief stall had started the shedding, it never ended: 1 to 2% of renders were still refused at 70% load. With a target of 20 ms, a third of the renders that were served took nearly
100 ms. We chose 18. Shedding now ends according to where the threshold settles, and not according to each small movement.

**One threshold was not enough.** It followed the longest backlog of any connection. But connections are served in rotation, so a backlog delays only its own connection. A client that sent one long pipeline, and named no priority, was served completely while its neighbours' pages were
refused. We found this by reading the code. Beside 30 million pipelined hits on `liana serve`, 1,309 of another client's 1,713 reads at priority 99 were refused, though they waited under a millisecond.
Now commands with a priority and commands without one have separate thresholds, and the first ignores the backlogs of connections that name no priority. None of 1,720 reads was then refused.

**Our own clients retried a read that had been shed.** The Rust client did so for ten seconds, and at followers that did not own the id. The benchmark never retried. Now a read that names a priority ends at its first refusal.

**In five regions at full size, the design missed its target.** It gave 57 to 69% on one machine of 32 cores, and 68 to 75% on another, where one earlier run gave 84%. At twice the rate, the load generators take cores from the servers. We made three more attempts.

| Attempt | Result |
|---|---|
| [Tickets](tickets.md) | 59% against 50% in order, on two cores of a busy machine, once. In five regions the highest rate rose too, and the share stayed at 65 to 69%. |
| A shed read keeps its place in the batch, so that the hits around it are still prefetched together | 85% and 90%, against 86% and 96% before: lost in the noise. Kept, since it does less work. |
| Servers on a quarter of the cores, and load generators on the rest | 76%, 91% and 111%. |

The last row suggests that the load generators cause much of the trouble. On twelve shared cores, the load generators' threads were 88% busy and the followers' 55%, and 2% of renders were on time. But that is no
proof. An independent check found that the last trial is easier, because on few cores the search for the highest rate stops far below what the servers can carry. So we counted the target of 80% as missed. **We did not try** telling clients the threshold, so that they could refuse pages themselves.

## Twice the rate, measured again

Runs with the graph on disk had kept only 1% of the highest rate on time. The cause was the load generator, whose one thread could not offer the load. With four threads, the same servers kept 131%,
and with [fair shares](fair-shares.md) 136%. A figure above 100% is possible for two reasons. A trial passes only at 99.9% on time, which is well below the most that the servers can do, and the pages that survive are more often the cheap ones.
The overload and the normal load after it are now one run on the same connections, since a connection's own threshold would otherwise be forgotten between them.

With the graph in memory, the load generators remained the trouble. With a core for each node, a search with two load generator threads stopped at 164,000 renders/s, while four threads got 256,000 through on time.
At 320,000 those threads were over 90% busy, and the share on time swung from 21% to 131% between runs. So we made `make measure-overload` confine the servers to two cores.

A connection's own threshold has a target wait of 10 ms. That can be below the target for the common wait, because this threshold falls whenever the connection has no backlog. At 320,000 renders/s, on a virtual machine whose host was shared, we made two runs
of 7 s for each target. They kept 23% and 32% of the offered renders on time at 18 ms, 47% and 20% at 10 ms, and 40% and 32% at 6 ms. That is mostly noise. We chose 10 because the pages that were served at 18 took close to 100 ms.

## Shedding writes

A follower used to have a fixed limit on the writes in flight to each shard. When we offered 450,000 writes at once, five regions on eight cores accepted them all. While loading 1.3 million, they
answered about 550,000 attempts with `UNKNOWN`: the work was done too late, and was then done again. A follower now narrows its window when writes take over 1.8 s, so the excess waits at the follower and is refused with `OVERLOADED`. That
halved the `UNKNOWN`s and loaded 13% faster, in one run of each. It did not end them. The initial window, 16,384 for each follower, is already more than that machine can do in time, and a narrower one would slow a deep pipeline on a healthy cluster.
