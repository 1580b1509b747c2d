# Serving a busy proxy's clients in batches

## The problem

The proxy took 86 µs for a render, where its system calls need 33. In a profile, the kernel had 55% to 60%, nearly all of it in the four sends and four receives. The proxy's own part was flat, but its largest entries were
first touches of memory: a task, its waker and its socket's registration (7% together), and the connection (6%). A client sends every 30 ms or so, and by then all of that has left the processor's caches.

## How we measured

Two proxies of different builds shared one load of 12,000 renders a second without writes, each with a core and 512 clients, and swapped places between runs. The builds had no link-time optimization.
The machine was shared and at times overloaded, so the old build cost 102 to 119 µs, and only the ratio within a run means anything. A further connection sent `PING` at random moments, to show how long a write would wait to be seen.

## The options

In each, a client's task lends its socket to the *sweep*, which asks for the memory of 32 clients at once, reads their sockets, and only then takes their commands. They differ in when it looks.

| The sweep looks | µs, against the old build's in the same run | With plans | Mean `PING`, ms |
|---|---|---|---|
| At once | 108 against 113 | 92 against 97 | 0.6 against 0.7 |
| Every millisecond | 106 against 119; 103 against 116 | | 1.4 against 1.2 |
| Only before the tick | 100 against 117; 106 against 113 | 80 against 97; 90 against 96 | 3.8 against 1.5 |

**We kept the first.** Nothing tells a write from a read until the socket has been read, so the other two make writes wait. Against the same build without the sweep, it took 102 against 108, and 109 against 113.
With all five regions' writes it took 120 against 127, and 129 against 143, when a few connections were still looked at late.

## Looking late only at those that never write

We also built a second poll, for connections that had made 64 reads and nothing else, in "Serve a gathering proxy's clients in batches". "Look at every swept client at once" took it out again.

| Read-only clients, side by side | Old, µs | Late |
|---|---|---|
| Rounds | 89, 97, 105 | 74, 79, 86 |
| Plans | 82, 69, 97 | 58, 62, 85 |

That is 18% for rounds. But we had timed it beside an old proxy, which hid half of its effect on latency. With both proxies of one build, in alternating runs:

| | Old | Late |
|---|---|---|
| Median, ms | 17, 26, 17, 41, 19, 17 | 23, 27, 28, 27, 29, 20 |
| p99 | 25, 75, 35, 116, 48, 30 | 46, 52, 81, 52, 119, 32 |

The machine was noisy, but no late run had a median under 19 ms, or p99 under 30. We think that taking a tick's commands all at once, about a millisecond's work, comes out of the time that a round has before the next tick.
[The whole job](the-whole-job.md) has no room in p99, so it went. It is worth another trial on a quiet machine, with that millisecond taken from the followers' slack.

## What lost

| Trial | Result |
|---|---|
| Looking at every client once a millisecond, in "Look at a proxy's swept clients once a millisecond" | The second row of the first table. **Reverted**, for the writes' wait. |
| Freeing empty buffers, larger first ones, and loading a read's routes together, all without the sweep | 117 against 116, and 112 against 110. They stay as parts of it, and were not timed apart there. |
| Huge pages for the proxy's heap | 98 against 105, and 89 against 91, both overloaded, and we did not check that the setting took effect. Not taken: they keep freed memory resident. |

## What stands in the way

The targets were 60 µs, and 50 with plans. Scaled to the 86 and 73 of a quiet machine, these ratios give about 81 and 70. **Both miss.**
The kernel's part has not changed, and is 50 to 60 µs of 100 here. Its profile is that of first touches too, of two sockets that another core has used last, and no program can prefetch those. Only fewer exchanges help: plans, or a Unix socket.
With plans, the proxy's own code is the larger part. An answer is copied four times there, and prefetching for it takes 5%.

## The followers' side

None of these changed the followers' code. Two followers shared a core and one load, and swapped places.

| Question | Finding |
|---|---|
| Do the checks that have joined the read path since 1d5d46e6 cost anything? | No: 39.6 and 39.3 µs against 40.3 and 40.6, in release builds. With a recorded profile that was out of date, the same code took 39.7 and 41.2 against 38.4 and 39.0. |
| Does prefetching a connection's reply buffer help? | No: 54.2 against 52.0, and 49.5 against 48.9. Copies, lookups and answering had 12.4% and 14.1% of the profile, against 12.2% and 13.7%. It is in "Prefetch the room for a batch's replies", **reverted**. |
| Why 2.0 to 2.3 packets for a render? | 28 links at 200 ticks a second need 1.87 at 6,000 renders. On a link, a follower sent 1.02 to 1.04 packets with data for each that it got, and the rest were the kernel's bare acknowledgements. |

So a follower already makes one receive and one send for each packet, which take 39% of its time. Only a longer tick has fewer, and p99 has no room for one. What a follower could give was [fewer misses](probation.md).
