# The cost of a render far below the peak

## The problem

A render costs 17 µs at the highest rate, but 250 µs at 8,000 a second in five regions, and a fleet is mostly far below its peak. The target was half of d155d02d's cost at 8,000 and 20,000 a second, with a median of at most 5 ms, and no longer a wait for a lone client. **We missed it, and kept no change.**

The scheduler's counts for 29eaef6f show where the time goes. They are of one run with 48,000 users.

| For a render | µs at 8,000 | Sleeps | µs at 20,000 | Sleeps |
|---|---|---|---|---|
| Followers | 150 | 3.9 | 120 | 2.8 |
| Leaders' network threads, which run the worker too | 71 | 0.52 | 44 | 0.33 |
| Leaders' two sync threads | 22 | 0.31 | 9 | 0.13 |
| All threads | 250 | 4.8 | 177 | 3.3 |

A render is about five requests, and a follower woke for nearly each. Most of its time was in the kernel, in `sendto` and `epoll_wait`. No step was wasteful, so only fewer wake-ups and packets could help, and that means waiting.

## Who may be made to wait

| Option | Result |
|---|---|
| Lower the rate from which a follower spaces its wake-ups | Not built. Four clients in a closed loop offer more than this load, and would drop to a request a millisecond each. |
| Let the client say that it does not mind | Not built. A client library does not know whether its callers wait for each other. |
| Try it, and stop if the rate falls by 15% | Built in fad9e5ee, and [removed](#why-we-removed-it). |

We had [rejected such trials](batching-by-load.md#which-clients-may-be-made-to-wait), because a closed loop would see them in its 99th percentile. In this design a trial ends as soon as the clients fall behind, which takes some milliseconds, and failed trials come ever more seldom, down to one in 16 s.
No trial begins for a lone client, or unless fifteen in sixteen misses and writes have tickets.

## What each delay gains

These are `USERS=12000 LENGTH=12 make measure-low-rates`, without link-time optimization, with the data in memory, on 32 cores with a load average of 40 to 200. Each row is one run.

| µs for a render (and its median in ms) | At 8,000 | At 20,000 |
|---|---|---|
| No delay | 247 (0.5) | 147 (0.6) |
| Wake-ups 1 ms apart | 215 (3.1) | 112 (3.3) |
| Wake-ups 1.5 ms apart | 171 (4.6) | 106 (4.5) |
| **Wake-ups 1 ms apart, and misses held for 5 ms** | 177 (3.2) | 104 (3.2) |

A period of 1.5 ms leaves no room under the 5 ms. The final rule then ran side by side with the build before it, and with the release build of d155d02d:

| µs for a render, three runs | At 8,000 | At 20,000 | Median and p99, ms |
|---|---|---|---|
| d155d02d | 229, 238, 225 | 140, 142, 160 | 0.5 to 0.7; 4.5 to 9.3 |
| Before | 221, 240, 216 | 126, 141, 142 | 0.4 to 0.6; 4.2 to 9.1 |
| After | 184, 201, 200 | 94, 100, 101 | 3.1 to 3.4; 12.5 to 16.2 |

## What it costs

A blocking client beside 4,000 renders a second made about 14,000 reads a second, before and after. But in one run of three it began during a spell of batching, and made 900 in its first second. That can last for three seconds.
A closed loop whose loss is under 15% of the follower's work is never noticed, and stays slow. In one region, the median write under that load went from 2.9 to 4.7 ms.

## Why we removed it

No workload may get slower, and we could not show that for closed loops with tickets. The Python client rendered pages from one follower, with 4% of reads missing, for 5 s against both builds at once. The load average was about 190.

| Processes, and tasks in each | Renders a second, after divided by before |
|---|---|
| 1, 4 | 1.44, 0.84, 0.89 |
| 1, 32 | 0.77, 1.04, 0.76 |
| 4, 1 | 0.77, 1.05, 1.41 |
| 4, 4 | 1.20, 1.09, 1.16 |
| 4, 32 | 0.93, 0.91, 0.85 |

Much of that is noise, since a single process should never be tried. But the last row is slower every time, by just as much as the rule cannot notice.
The gain also made the median render six times as slow on a machine that is mostly idle. A setting of the operator's, who knows the clients, would need no trials.

## What is left

With the batching, the leaders used half of the CPU, and they gained little. At 8,000 a second, each uses a sixth of a core, and only a fifth at 20,000. So most of it is fixed: a sync and a packet to each other region every 20 ms, and the ticks. Longer gaps would slow every write, and we did not try them.
