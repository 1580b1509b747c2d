# When to shed

**Problem.** Replies are in order, so once misses queue for more than 100 ms every render on the connection is late,
hits too. Useful work then falls to nothing.

**Options.** These were reasoned.

- *Always keep the queue short.* A client that pipelines a hundred thousand cold reads would get errors from a
  healthy cluster.
- *Shed only at the memory limit.* The queue then stands at half a second, and nothing is on time.
- *Two states.* A queue that has held over 150 ms of work for 2 s switches shedding on. It is then held to 20 ms, until
  nothing has been shed for a second.

**Chosen:** two states, for both of a follower's queues: misses waiting for leaders, and commands waiting to be read.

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

The server cannot see which commands make one render. Keeping 80% probably needs the application to start fewer pages when
it is told `OVERLOADED`. The benchmark does not, since it stands for load that does not yield.

**Writes** had a fixed limit in flight for each shard. Offered 450,000 at once, five regions on eight cores took them all, and
answered about 550,000 attempts with `UNKNOWN` while loading 1.3 million: the work was done, too late, and then done again. A
follower now narrows its window when writes take over 1.8 s, so the excess waits there and is refused with `OVERLOADED`. That
halved the `UNKNOWN`s and loaded 13% faster, in one run of each. It did not end them: the first window, 16,384 for each follower,
is already more than that machine can do in time, and a narrower one would slow a deep pipeline on a healthy cluster.
