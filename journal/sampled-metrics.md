# Collecting metrics without slowing a hit

A hit costs about a quarter of a microsecond. Reading the clock twice, or updating a shared histogram or a table of hot keys, would add visibly to that.

- **Latency.** Every hit of an iteration had arrived at its start and has been answered by its end, so one reading of the clock times them all. That leaves out the time that a request waits in the socket, which matters under CPU starvation. In a run whose renders took over 500 ms at p99, the followers reported 44
  to 82 ms at p99 for a read. So the benchmark's own figures remain the authority.
- **Hot items.** Our first idea cost nothing at all: sample the last command that an iteration parsed. But for a client that always sends A and then B, it would never show A. So each command decrements a counter, and is sampled when that reaches zero. The gaps between samples are random, and
  adapt to give some 300 samples a second. With every read on one post, the samples gave 2.13 million reads a second, and the client counted 2.10. With uniform traffic the estimate is too low, since a node reports only items that it has sampled three times.
- **Rates** are computed by each node over three seconds, so `liana status` needs to ask only once.

In a profile of `liana bench hits` (`perf record -F 5000`, 29,883 samples), the sampler, the auditor and the reports had 17 samples of their own. The clock had 111, partly from the reading that each iteration already took. The
counter is inlined, so the profile cannot show it separately. We did not compare runs before and after, because on that machine the noise was far larger than these costs.

Two first attempts were misleading. The histogram had no bucket between 1 and 5 s, so a few writes of just over a second showed as a p99 of 3.7 s.
And a region that was partitioned showed 81 writes a second, all of which had been refused.

## Which node gathers the cluster's status

The follower that serves the console asks every node over HTTP, at most about once a second. The browser may not be able to reach the other nodes. The nodes' own peer connections would not do either, since no node connects to a follower, and a node whose peer connections
are down is the one that we most need to hear from. With 200 nodes on one machine, gathering the status took 30 to 40 ms and produced 87 kB.

## `/ready` and `/serving`

We wrote `/ready` for `liana dev`. It succeeds when every shard's primary is in its home region. Behind a load balancer, that check would take every follower in the world out of service when one region is lost, which is when they matter most. So we added
`/serving`, which fails only on a follower that can reach no leader at all.
