# Hits that do not wait for misses

**Problem.** One cause ran through several missed targets. Replies are in order, and a busy connection carries many users, so with
96% hits every round still waits for a miss. The median render took 14 ms where its own reads needed 4. A region whose only leader was down
had *no* render on time, though most needed nothing from a leader. And in a large region, a render waited for the leaders of all the followers
that it touched, about five, when it needed a third of one.

**Options.**

| | |
|---|---|
| A connection for each read in flight | What stock clients do with a pool. It gives up batching, which is most of our speed. Not built. |
| Ask for hits only, and ask again for the misses on a second connection | No new kind of reply, but a miss costs another round trip and another parse. Not built. |
| Tag each command, and answer whole commands in any order | The hits of a command would have to be moved out of the connection's text, and kept. Not built. |
| **Answer what must wait with a number, and push its reply later** | Nothing is kept or moved. RESP3 has pushes, and the `redis` crate hears them. |

**A wrong first try.** Only reads got tickets, and writes kept their holes. The simulator failed within ten seeds: a push was
appended behind the hole of a *later* write, and so came after its five seconds. Making pushes overtake holes would have meant a second
queue, and care with half-sent replies. It was simpler to let such a connection have no holes at all, and never go back to having them.

**What it gave.** `liana bench run --route`, with and without `--in-order`.

| | In order | Tickets |
|---|---|---|
| Three regions on twelve cores, at 203,000 renders/s: p50 and p99 | 14 ms, 23 ms | 4 ms, 12 ms |
| The servers' CPU in that run, in cores | 4.2 | 4.0 |
| 25 machines of one core, at 60,000: p50 and p99 | 26 ms, 74 ms | 15 ms, 53 ms |
| The same at 130,000, which is too much: on time in each region | 33% to 93% | 96% to 100% |
| The same machines as one region of 5 leaders and 20 followers, at 60,000: on time, in two trials | 98.1%, 96.3% | 99.97%, 99.96% |
| The same at 90,000 | 80%, 57% | 98.1%, 98.7% |
| On time while a region's only leader is dead (in order: an earlier run) | 0% | 75% |

The gain grows with the region, as we had reasoned. In regions of one leader, at 60,000, both were 99.98% on time, and in other such trials
the machines' noise hid any difference.

Stock clients gain nothing: they take their replies in order as before. Ours in Python and TypeScript [took tickets later](hedging.md#python-and-typescript).

## Two things that clients need not do

**A slow start.** A follower that returns is cold, so we gave it its ids back over 8 s (c77899e). On 25 machines, in ten returns with and ten without,
none made a render late enough to see. Where the servers were short of cores it did harm, 88% and 91% on time against 98% and 93%: the one other
follower carried both shares for longer. And the loss of a follower sends the leader the same misses, with no way to slow them. Removed.

**Asking another follower.** The generator gave up on a follower that had owed a reply for 30 ms and said nothing, and asked others until it
spoke (c77899e). In regions of four followers that never happened. In the region of twenty it gave 99.96% and 99.68% on time against 99.97% and 99.96%,
and at the higher rate 99.0% and 99.7% against 98.1% and 98.7%. That is no clear gain. What holds renders up there is a leader's machine
or the generator's own, and no other follower can help with either. Removed, and [later built again](hedging.md), since that trial had no slow follower in it.
