# A proxy that makes many followers look like one connection

## The problem

A stock Redis Cluster client [cost the servers 3.2 times as much](stock-client-cost.md) as ours, because each of its commands is a packet, and nothing that we tried in the servers cut that.
It also neither hedges nor retries safely. Even our own clients stop batching in a large region: 16 of them sent 10.5 segments for a render to 120 followers, where one client with all their load sent 1.9.
So each host gets a proxy, as with mcrouter. The hard part is that each connection to it must keep the promises of one connection to one follower.

## No going back

| Option | Result |
|---|---|
| Pin each connection to one follower. | Not built. It gives up routing, and breaks when that follower fails. |
| The Rust client's table of items, which discards older answers. | Not enough. It holds 16,384 items, and exempts hot ids. |
| An exact table of items. | Not built. It grows without bound, because a follower that is cut off can be stale for any time. |
| A bounded table, with `FRESH` for what it has dropped. | Not built. An old item's low version does not show whether its follower is current, so after a follower's loss nearly every read would cross regions. |
| The highest version shown in each slot, which the read demands of its follower. | Chosen. |

The last needed one read option, `UPTO version`. Only a follower can sign a token, but `UPTO` asks for less than `FRESH` does, so it needs no signature. The follower treats it as a token's floor, which took one line.
No answer is ever discarded, so there is no retry loop, and the table takes 384 KiB for a thread however many items are read.

A read demands only what *other* links have shown, since a follower already keeps one link monotonic item by item. The price is precision: after a fallback, a follower [that does not know what has changed](bugs/cut-region-refuses-proxys-clients.md) refuses by slot and by link, and not by item and by client.
In a run of the check of the promises with three such faults (`proxy --secure --seed 2`, with `pause_then_cut`, `cut_in_steps` and `restart_follower_in_cut`), that refused 32 of 11,363 reads in cut-off regions.
In two other runs, 7 and at least 10 such reads instead ran into the proxy's deadline. In seed 50831 that was the same refusal, arriving late. The proxy had shown a version that the replica lacked,
a follower can hold a read that demands one for 4.6 s, and the attempt at a second follower begins a second later.

## Fresh reads at a cut-off follower

A `FRESH` read, or one with a short `MAXAGE`, is slow at any follower, so at first the proxy never sent one to a second follower. But a follower without leaders refuses only after 4.6 s, which left 0.2 s for another
(`proxy_fails_fresh_read_at_cut_off_follower.py`). Such a read is still not hedged, but after one second it goes to a second follower too, like any other. A needless copy costs a share of one barrier.

## Own writes

Passing a connection's tokens on would be right, but a pooled connection soon has written to every shard. Each read would then carry up to 1 KiB, with floors that an idle shard meets only by a commit.
So the proxy reads the versions out of each write's token, and uses `UPTO` again. It first kept one version for each shard, but after a fallback the check of the promises
then saw a writer refused 85 reads. So a connection's latest 100 to 200 slots are now kept apart, and only older ones by shard.

## Retries

Adding a `ONCE` key is not enough. If two pipelined writes to one object are on a link that breaks, and only the second took effect, then sending both again acknowledges them in the wrong order.

The first design retried a write only if no later write to its item had been *sent*, and retried a refusal only if nothing else was unanswered. It kept the order, but the check of the promises showed that a follower
which is cut off went on failing every pipeline that began with one of its ids, 8.6 s into the fault. Now failed writes are parked until their link has drained, and move together. Only a later write that *may have taken effect* stops a retry.
That went too far at first: the same check saw a refused write retried after the `XREAD $` behind it had been answered. So any later command that has been passed on and answered stops a retry too.

## Sharing connections

A follower holds up a connection's later commands while it looks up an unknown link type, and limits its reads of the feed. On a shared link, one client's typo would stall all the others.
So such commands, and all that are not reads or writes of the graph, go on a private link of their connection. That link speaks the client's version of RESP, so no reply needs translating.

Links are shared only among connections with the same user and password. The proxy therefore has no code for roles at all.

## Sharing code

Wrapping the Rust client's `Client` would have decoded each reply into values and encoded it again, and could not keep a pipeline's writes in order. So the proxy has its own event loop, and takes from the client
its discovery, its choice of a follower, its rule for gathering, its hedging monitor and budget, and its timeouts. It parses commands with the followers' grammar, which for a proxy accepts any link type, region and token.
So a new write command needs no change in the proxy. Only a follower can find an undefined type, which is why a block's bad command may first get `QUEUED`.

## What it costs

[The benchmarks](../docs/benchmarks.md#stock-clients-through-the-proxy) have the figures. The aim was that blocking clients cost the servers within 25% of what ours does, each at its highest rate. **They cost twice as much.**
At the proxied rate the servers were only half busy, and the proxy's threads 70%, so something else ended the search; we have not found what. The proxy still sent 1.0 to 1.8 batches a render, because each of its eight threads
gathers only once it has 64 readers of its own. Counting the readers of all threads is the next thing to try.

At one rate the two cost the servers alike. On four busy cores at 10,000 renders a second, ours took 78, 88 and 89 µs, and the proxied clients 70, 76 and 54. In that last run the proxy was saturated and late, and sent 0.06 batches a render.

**The floor** is one `recv` and one `send` for each of a render's three requests, which a blocking client forces. In a profile at 15,000 renders a second, `send` took 46% of the proxy's time, `recv` 9% and `epoll_wait` 2%.
So the proxy costs 1.5 to 1.7 times that floor. Its own part is flat: no function has over 3.5%. Only a cheaper socket, such as a Unix one, could lower the floor, and we have not tried one.
