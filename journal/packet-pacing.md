# Pacing a follower's packets by its leader's replies

*These waits no longer exist. They were replaced by [batching by load](batching-by-load.md).*

## The problem

On 100 machines of one core, the leaders were 61% to 67% busy whether the cluster served 166,000 renders a second or 260,000. From about 75% busy, a machine's host stops it for 20 ms at a time, and the two slowest leaders kept their region as low as 80% on time.

A cost that does not change with the load must be overhead. Each of a leader's four followers sent it over 500 packets a second, and got 400 back. Liana took a quarter of the core, while the network tunnels and the kernel took a third or more. A leader that had fallen behind
sent 110 packets a second, and was still sent 570.

## What we tried

We ran at 260,000 renders a second, and changed the setting between trials of 8 s on one running cluster. These were all settings of one trial build, which we did not keep. The worst region was the same one throughout, and
its load generator was losing time to its host too, so only the first column of figures is reliable.

| Setting | Mean CPU use of the leaders' machines | On time in the worst region |
|---|---|---|
| Before: a leader's iterations are 2 ms apart | 72%, 73% | 96.8%, 88.2% |
| A follower's packets are 4 ms apart | 66% | 78.0% |
| The leader's packets are too; then both are 6 ms apart | 62%; 59% | 97.4%; 96.8% |
| A follower waits for its leader's next packet before it sends again | 68% | 97.7% |
| That, with the leader's iterations 4 ms apart | 59% | 95.7% |
| The same, with the follower's own iterations 2 ms apart | 60% | 98.6% |
| **That, with the leader's iterations 6 ms apart** | 54%, 56%, 56% | 96.9%, 96.7%, 94.1% |
| That, with iterations 8 ms apart, and waiting for reads as described below | 52% | 91.0% |

A fixed gap between packets would limit a client that asks one thing at a time to one miss in each gap. Waiting for the leader's answer does not delay such a client at all, and it needs no setting, since followers then keep whatever pace
their leader keeps. So we made a busy connection wait for an answer, or for 8 ms ([pacing.rs](../server/node/src/pacing.rs)). Neither fewer packets nor fewer iterations did much alone, since an iteration costs about as much as its packets.

## Answering a read in the same iteration

A miss waited three times: for its follower to send it, for the leader's next iteration, and for one more iteration to collect what the store had read. We made the leader wait up to 3 ms for those reads before it slept.
At 100 nodes, that took about 4 ms off the 99th percentile, and cost 2% of a core.

## A wrong first attempt

Commit 5ea29fc spaced a leader's iterations five times as far apart as they were long, up to 6 ms, on any machine. On a machine of 32 cores that saved nothing, and added latency. There, five regions at 400,000 renders a second gave:

| | p99 with tickets | p50 in order | Renders/s/core |
|---|---|---|---|
| Before | 17 to 18 ms | 20, 21 ms | 42,900 to 49,600 |
| Iterations further apart | 28 | 31 | 48,500 |
| And reads in the same iteration | 24 | 29 | 53,000 |
| **And only on a machine with few cores** | 20 to 21 | 25 | 45,100 to 48,200 |

So we changed the rule to weigh an iteration's length against the cores of the whole machine.

## What it cost

On a large machine it added 3 or 4 ms to the slowest renders, and to every render of a client that takes its replies in order. At 20,000 renders a second, p99 went from 10 ms to 15,
probably because a packet that needs no answer also made the next packet wait. We could see no gain on that machine. Loading was no slower: 69,000 to 77,000 links a second in four runs, against 68,000 to 78,000.
We kept the change for the sake of small machines, where the leaders were then no longer the bottleneck.
