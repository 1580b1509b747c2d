# The leader sets the pace

These waits have since been removed: see [batching by load](batching-by-load.md).

**Problem.** On 100 machines of one core, leaders were 61% to 67% busy whether the cluster served 166,000 renders a second or 260,000. From about 75% their hosts stop
them for 20 ms at a time, and the two slowest kept their region as low as 80% on time. A cost that does not follow the load is not work. Each of a leader's
four followers sent it over 500 packets a second, and got 400 back; Liana took a quarter of the core, and the tunnels and the kernel a third or more. A leader that fell behind
answered 110 times a second, and was still sent 570.

**Tried**, at 260,000 renders a second, with the setting changed between trials of 8 s on one running cluster. They were settings of one trial build, which was not kept. The worst region was the same one throughout, and
its generator was losing time too, so only the first column is clean.

| | Leaders' machines, mean | On time in the worst region |
|---|---|---|
| As it was: turns of 2 ms | 72%, 73% | 96.8%, 88.2% |
| A follower's packets 4 ms apart | 66% | 78.0% |
| And the leader's too; then 6 ms for both | 62%; 59% | 97.4%; 96.8% |
| A follower waits for its leader's next packet | 68% | 97.7% |
| That, and turns of 4 ms | 59% | 95.7% |
| The same, with the follower's own turns 2 ms apart | 60% | 98.6% |
| **That, and turns of 6 ms** | 54%, 56%, 56% | 96.9%, 96.7%, 94.1% |
| That, and turns of 8 ms, waiting for reads as below | 52% | 91.0% |

A fixed gap would hold a client that asks one thing at a time to a miss for each gap. Waiting for an answer holds it up not at all, and needs no setting: whatever pace
the leader keeps, its followers keep too. So a busy link waits for an answer, or 8 ms ([pacing.rs](../server/node/src/pacing.rs)). Neither half did much alone, since
a turn costs about as much as its packets.

**Reads in the same turn.** A miss waited for its follower to send, then for the leader's turn, and then for one more to collect what the store had read. The leader now waits up to 3 ms for those reads before it rests.
At 100 nodes that took about 4 ms off the 99th percentile, for 2% of a core.

**A wrong first try** (5ea29fc) made a leader's turns five times as far apart as they were long, up to 6 ms, on any machine. On one of 32 cores that saved nothing. There,
five regions at 400,000 renders a second gave:

| | p99 with tickets | p50 in order | Renders/s/core |
|---|---|---|---|
| Before | 17 to 18 ms | 20, 21 ms | 42,900 to 49,600 |
| Longer turns | 28 | 31 | 48,500 |
| And reads in the same turn | 24 | 29 | 53,000 |
| **And only on few cores** | 20 to 21 | 25 | 45,100 to 48,200 |

So a turn is now weighed against the whole machine.

**What it costs.** On a large machine, 3 or 4 ms in the slowest renders, and in every render of a client that takes its replies in order. At 20,000 renders a second p99 went from 10 ms to 15,
probably because a packet that needs no answer also makes the next wait. We could see no gain there. Loading was no slower: 69,000 to 77,000 links a second in four runs, against 68,000 to 78,000.
We kept it for what it gives small machines, where leaders were no longer what ran out.
