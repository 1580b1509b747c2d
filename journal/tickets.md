# Tickets: hits that do not wait behind misses

## The problem

Several missed targets had one cause, which was head-of-line blocking. Replies come in order, and a busy connection carries many users' reads. So even with 96% hits, every round of a render waited for somebody's miss.

- The median render took 14 ms, where its own reads needed 4.
- A region whose only leader was down had *no* render on time, though most renders needed nothing from a leader.
- In a large region, a render waited for the leaders of all the followers that it touched. That was about five leaders, although the average render had only a third of a cache miss.

## The options

| Option | Verdict |
|---|---|
| A connection for each read in flight | Not built. This is what stock clients do with a pool. It gives up batching, which is the source of most of our speed. |
| Ask for hits only, and ask again for the misses on a second connection | Not built. It needs no new kind of reply, but a miss costs another round trip and another parse. |
| Tag each command, and answer whole commands in any order | Not built. The hits of an unfinished command would have to be moved out of the connection's output buffer, and kept elsewhere. |
| **Answer anything that must wait with a number, the ticket, and push its real reply later** | Chosen. Nothing is kept or moved. RESP3 has push messages, and the `redis` crate receives them. |

**Our first attempt was wrong.** Only reads got tickets, and a write still reserved its place in the ordered output, as a pending reply. The simulator failed within ten seeds. A push was appended behind the pending reply of a *later* write, and so it came after its deadline of five seconds.
To let pushes overtake pending replies would have needed a second queue, and care with half-sent replies. It was simpler to give tickets to writes too, so that such a connection has no pending replies at all, and never to let it switch back.

## The result

We ran `liana bench run --route`, with and without `--in-order`.

| | In order | Tickets |
|---|---|---|
| Three regions on twelve cores, at 203,000 renders/s: p50 and p99 | 14 ms, 23 ms | 4 ms, 12 ms |
| The servers' CPU in that run, in cores | 4.2 | 4.0 |
| 25 machines of one core, at 60,000: p50 and p99 | 26 ms, 74 ms | 15 ms, 53 ms |
| The same at 130,000, which is an overload: on time in each region | 33% to 93% | 96% to 100% |
| The same machines as one region of 5 leaders and 20 followers, at 60,000: on time, in two trials | 98.1%, 96.3% | 99.97%, 99.96% |
| The same at 90,000 | 80%, 57% | 98.1%, 98.7% |
| On time while a region's only leader is dead (in order: an earlier run) | 0% | 75% |

The gain grows with the size of the region, as we had reasoned. In regions of one leader, at 60,000, both modes were 99.98% on time, and in other such trials the machines' noise hid any difference.

Stock clients gain nothing, since they take their replies in order as before. Our own Python and TypeScript clients [adopted tickets later](hedging.md#python-and-typescript).

## Two client features that we built and removed

**A slow start for a follower that returns.** Such a follower has a cold cache, so we made clients give it back its ids gradually over 8 s (c77899e). On 25 machines, we watched ten returns with the slow start and ten without, and
none made renders visibly late. Where the servers were short of cores the slow start did harm, with 88% and 91% on time against 98% and 93%, because the one other follower carried both shares for longer.
Besides, the loss of a follower sends the leader just as many misses, and nothing can slow those. We removed it.

**Asking another follower.** If a follower had owed a reply for 30 ms and sent nothing, the load generator asked other followers until that one spoke again (c77899e). In regions of four followers that never happened. In the region of twenty, it gave 99.96% and 99.68% on time against 99.97% and 99.96%,
and at the higher rate 99.0% and 99.7% against 98.1% and 98.7%. That is no clear gain. Renders there were delayed by a leader's machine or by the load generator's own, and no other follower can help with either. We removed it, and [later built it again](hedging.md), since that trial had contained no slow follower.
