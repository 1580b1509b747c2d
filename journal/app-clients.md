# The Python and TypeScript clients

*The pools of connections that this entry describes were [later replaced](hedging.md#python-and-typescript).*

Except in the last section, the numbers are from single runs of throwaway scripts, against three regions of `liana dev` on a busy machine. We used them only to make choices.

## Writes get their own connections

A connection answers in order, and a write takes a round trip between regions, so a read behind a write waits for it. We ran 32 writers in one Node.js process, with a plain read every 3 ms:

| Connections, up to 8 | Read, median | Read, 99th percentile |
|---|---|---|
| Shared with the writes | 121 ms | 191 ms |
| Separate from the writes | 0.3 ms | 3 ms |

A read with a token, or a `FRESH` read, can wait for seconds in a region that is partitioned, so those reads got a third set of connections.

## A session sends its writes one at a time

Concurrent writes each return a token, and only the server can merge tokens. The client could join them with dots. But the tokens of 100 likes joined to 3,469 characters in a new session, and to 16,899 in a session that had been used before. That is more than a
cookie holds, and more than the server accepts. With one write at a time, the token ended at 168 characters, and "like, then unlike" also keeps its order. The cost is real, since those 100 writes took 26 s. A web request makes few writes, so we accept
that cost, and bulk work uses a separate session for each write.

## A follower that is alive but partitioned

At first a client avoided only a follower that did not answer, and a refusal moved just that one call to another follower. We were wrong to think that this was enough. When we isolated the follower that was in use, every write still went there first and waited. 100 writers made 229
writes in 12 s, against about 6,000 in a healthy cluster.

We did not try avoiding every follower that refuses a call. When a shard is down they all refuse, and the traffic would move from one cache to the next. Instead, a client suspects a follower when a call that it refused then succeeds elsewhere, and it suspects only
one follower at a time. The same 12 s then gave 4,986 writes.

The same run showed a write in Python that took 12 s on a paused follower. It queued for six seconds to get a connection, and then waited six more on that connection. We limited the queueing to 2 s, and the slowest write then took 6.4 s.

## An unknown outcome stays unknown

Once one attempt at a write has ended in `UNKNOWN` or a broken connection, the client reports any later failure as unknown, even a `CONFLICT`, since the earlier attempt may still take effect. If a connection never opened, the write certainly was not sent. That is why
the clients turned off the retries of redis-py and ioredis, which hide whether anything was sent.

To show that the test which kills followers can fail, we took `ONCE` out of each client. The test failed at once in all three (blocking, asyncio and TypeScript), each time on a write that conflicted with its own earlier attempt.

## Python's blocking and asyncio clients share their logic

Retries, routing and discovery are Python generators that yield what to send. A blocking runner and an asyncio runner, of about fifty lines each, do the sending. The tests of the graph and of faults run on both.

## The cost of one call

With one call at a time nothing is batched, so every microsecond of the client's own work shows. Our target is 90% of the rate of raw commands.

We first had to fix the benchmark. It ran each side for three seconds, and a machine's speed drifts more quickly than that. With runs of one second, one build scored from 72% to 115%.
The two sides now alternate every 100 ms. These figures are from an idle virtual machine, with three runs before the change and six after.

| Share of the raw rate, one call at a time | Before | After 08cef21 |
|---|---|---|
| Python asyncio | 80%, 80%, 87% | 92% to 95% |
| Python, blocking | 73%, 73%, 73% | **83% to 87%** |
| TypeScript | 96%, 91%, 98% | 95% to 100% |

- **Python** now makes `Link` and `Object` named tuples, since a frozen dataclass sets each field through a call. A read passes through fewer nested generators, routes and groups its ids in
  one pass, and skips the records of failed followers while none has failed. We made these changes together, and did not measure each.
- **TypeScript** already met the target, once we measured it properly. Its sockets now read into one shared buffer, without a stream, but that gain is within the noise.

The blocking client still misses the target. Its profile is flat, and it pays for routing: a render takes it 4.5 packets to two followers, where the raw commands take three packets to one.
