# When to shed

**Problem.** Replies are in order, so once misses queue for more than 100 ms every render on the connection is late,
hits too. Useful work then falls to nothing.

**Options.** These were reasoned.

- *Always keep the queue short.* A client that pipelines a hundred thousand cold reads would get errors from a
  healthy cluster.
- *Shed only at the memory limit.* The queue then stands at half a second, and nothing is on time.
- *Two states.* A queue that has held over 150 ms of work for 2 s switches shedding on. It is then held to 20 ms, until
  nothing has been shed for a second.

**Chosen at first:** two states, for both of a follower's queues: misses waiting for leaders, and commands waiting to be read.

**What happened.** One region on two cores, offered twice its highest rate. The figure is renders on time, against that rate.

| Attempt | Result | Why |
|---|---|---|
| Judge the input by whether its socket is ever emptied | 1% | It always was. TCP's window let through less than one read takes, while a second of commands waited in the client. |
| Read a backlog at once, and stamp it | 1 to 2% | Shedding seldom started. The backlog sloshed between the two queues, and each dip reset the 2 s. |
| Ignore dips; refuse what has waited 20 ms | | Never run alone: a render is 3 to 6 commands, and if each has an even chance, almost none completes. |
| Serve some connections whole and refuse the others, 32 KiB a turn | about 40% once shedding is on | Refusing took most of each turn. |
| The same, 256 KiB a turn | about 70% once shedding is on; **1% with routing clients** | See below. |

A routed render needs both followers to favour the same client. They rank clients by address, which they agree on, and then
by the order of connecting, which they do not; and in this test every client had the same address. That is the likely cause,
but it was not confirmed. The first 2 to 4 s of an overload are lost in any case.

At the time we concluded that the server cannot see which commands make one render, and that 80% would need the application
to yield. The first half is true. But the application can say.

## A bar, and priorities

Any command may name a priority, the same for all of a page. A follower raises a bar until commands wait about 18 ms, and
refuses those below it. Followers need not agree on anything: their bars settle at about the same height, so they refuse the
same pages, and at the first round, before any work is spent on them. A command with no priority takes its connection's.
WeChat's DAGOR is the same idea.

It replaced both queues' rules with one, because a render waits for the sum of them. Three more things changed:

- *The wait for leaders is taken from their answers.* Counting the misses that still wait would let one dead leader in ten
  raise the bar on every read.
- *The length of a turn counts as waiting.* With thousands of connections there is no backlog on any one of them.
- *Writes are shed too, but only while reads are.* Twice the writes would take a leader's whole thread, and leave no misses
  answered however many reads were refused.

Renders on time at twice the highest rate, against that rate, over 12 s from its onset. Twelve cores of a busy machine.

| Attempt | Three regions | One region, with more generators |
|---|---|---|
| The two states above | 2% | |
| The bar, aiming at 12 ms | 83%, 61%, 87%, 47% | |
| The generator sends between parts of a backlog | 75% | 84%, 85% |
| Aiming at 20 ms | | 95%, 86% |
| Stock clients: no priorities, no routing | 94%, 79% | 50% |

The stock clients' figures are against the routing clients' highest rate, which is above their own. They lose the first three
seconds whole, and we left that: it is the price of serving a long pipeline without errors.

**Wrong guess:** that the 47% was the bar swinging. A trace showed it steady, with waits of 12 ms, while renders took 100. The
queue was in the generator. It handled megabytes of replies before it sent anything, so it, the followers and the leader took
turns at one convoy, each idle half the time. Our own machine was also short of cores for generators at twice the rate.

**A trap:** 12 ms is less than commands wait at the highest rate that can be carried. So once a hiccup had started shedding, it
never ended: 1 to 2% of renders were still refused at 70% load. At 20 ms, a third of the renders that were served took nearly
100 ms. We chose 18, and end shedding by where the bar rests, not by its every twitch.

**One bar was one too few.** It followed the longest backlog of any connection. But connections take turns, so a backlog holds up
only its own. A client that sent one long pipeline, and named no priority, was served whole while its neighbours' pages were
refused. This was found by reading. Beside 30 million pipelined hits on `liana serve`, 1,309 of another client's 1,713 reads at priority 99
were refused, though they waited under a millisecond. Now each kind of command has its own bar, and that for priorities takes no notice of
the backlogs of connections that name none. None of 1,720 was refused.

**Our own clients tried a shed read again**, the Rust one for ten seconds, and at followers that did not own its id. The benchmark never
did. Now a read that names a priority ends at its first refusal.

**In five regions at full size it falls short:** 57 to 69% on one machine of 32 cores, and 68 to 75% on another, where one earlier run gave 84%.
At twice the rate the generators take their cores from the servers. Three more attempts followed.

| Attempt | Result |
|---|---|
| [Tickets](tickets.md) | 59% against 50% in order, on two cores of a busy machine, once. In five regions the highest rate rose too, and the share stayed at 65 to 69%. |
| A shed read keeps its place in the batch, so that the hits around it are still fetched together | 85% and 90%, against 86% and 96% before: lost in the noise. Kept, since it does less work. |
| Servers on a quarter of the cores, and generators on the rest | 76%, 91% and 111%. |

The last suggests that the generators are much of the trouble: on twelve shared cores, theirs were 88% busy and the followers' 55%, and 2% were on time. But it is no
proof. An independent check found that trial to be easier, because on few cores the search for the highest rate stops far below what the servers can carry. So the aim
of 80% stands as missed. **Not tried:** telling clients where the bar is, so that they refuse pages themselves.

## Twice the rate, measured again

Runs on disk had kept only 1% of the highest rate on time. That was the generator, whose one thread could not offer the load. With four threads, the same servers kept 131%,
and with [fair shares](fair-shares.md) 136%. A figure above 100% is possible because a trial passes only at 99.9% on time, which is well below the most that the servers can do, and because
the pages that survive are more often the cheap ones. The flood and the calm after it are now one run on the same connections, since a connection's own bar would otherwise be forgotten between them.

In memory, the generators remain the trouble. With a core for each node, a search with two generator threads stopped at 164,000 renders/s, while four threads got 256,000 through on time.
At 320,000 those threads were over 90% busy, and the useful share swung from 21% to 131% between runs. So `make measure-overload` now holds the servers to two cores.

A connection's own bar aims at 10 ms. It can aim below the common wait, because it falls whenever the connection has no backlog. At 320,000 renders/s, on a virtual machine whose host was shared, two runs
of 7 s each kept 23% and 32% of the offered renders on time at 18 ms, 47% and 20% at 10 ms, and 40% and 32% at 6 ms. That is mostly noise. We took 10 because the pages that were served at 18 took close to 100 ms.

## Writes

They had a fixed limit in flight for each shard. Offered 450,000 at once, five regions on eight cores took them all, and
answered about 550,000 attempts with `UNKNOWN` while loading 1.3 million: the work was done, too late, and then done again. A
follower now narrows its window when writes take over 1.8 s, so the excess waits there and is refused with `OVERLOADED`. That
halved the `UNKNOWN`s and loaded 13% faster, in one run of each. It did not end them: the first window, 16,384 for each follower,
is already more than that machine can do in time, and a narrower one would slow a deep pipeline on a healthy cluster.
