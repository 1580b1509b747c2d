# Watching without slowing a hit

A hit costs about a quarter of a microsecond. Reading the clock twice, or touching a shared histogram or a table
of hot keys, would be a visible part of that.

- **Latency.** Every hit of a turn came in at its start and has gone out by its end, so one reading of the clock
  times them all. It leaves out the wait in the socket. Under CPU starvation that matters: the followers said 44
  to 82 ms at p99 for a read, in a run whose renders took over 500 ms at p99. The benchmark stays the judge.
- **Hot items.** The first idea cost nothing at all: look at the last command that a turn parsed. But a client
  that always sends A and then B would never show A. So each command counts down, with random gaps, and the gap
  adapts to give some 300 samples a second. With every read on one post, the sample said 2.13 million reads a
  second and the client counted 2.10. With flat traffic it reads low, since a node reports only items seen thrice.
- **Rates** are worked out by each node over three seconds, so `liana status` needs to ask only once.

In a profile of `liana bench hits` (`perf record -F 5000`, 29,883 samples), the sampler, the auditor and the reports
had 17 samples of their own, and the clock 111, part of it from the reading that each turn took already. The
countdown is inlined and cannot be told apart. We made no before-and-after run: on that machine the noise was
far larger than this.

Two first tries misled. With no bucket between 1 and 5 s, a few writes just over a second showed as a p99 of 3.7 s.
And a region that was cut off showed 81 writes a second, all of them refusals.

## Who gathers

The follower that serves the console asks every node over HTTP, at most about once a second. The browser may not
reach the others; and the nodes' own links would not do, since nobody dials a follower and a node whose links
are down is the one to hear from. With 200 nodes on one machine a survey took 30 to 40 ms and made 87 kB.

## Ready is not serving

`/ready` was written for `liana dev`: every shard is led from its home. Behind a load balancer that would take
every follower in the world out of service when one region is lost, which is when they matter most. So there is
`/serving`, which fails only on a follower that reaches no leader at all.
