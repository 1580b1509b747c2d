# The Python and TypeScript clients

The numbers are from single runs of throwaway scripts, against three regions of `liana dev` on a busy machine.
They served only to choose. The pools of connections that are described here were [later replaced](hedging.md#python-and-typescript).

## Writes get their own connections

A connection answers in order, and a write takes a trip between regions. With 32 writers in one Node.js process,
and a plain read every 3 ms:

| Connections, up to 8 | Read, median | Read, 99th percentile |
|---|---|---|
| Shared with the writes | 121 ms | 191 ms |
| Apart | 0.3 ms | 3 ms |

A read with a token, or `FRESH`, can wait for seconds in a region that is cut off, so those have a third set.

## A session's writes take turns

Writes that run side by side each return a token, and only the server can merge tokens. The client could join them
with dots, but 100 likes from a new session joined to 3,469 characters, and from a used one to 16,899: more than a
cookie holds, and more than the server takes. One at a time, the token ended at 168 characters, and "like, then
unlike" keeps its order too. The price is real: those 100 writes took 26 s. A request makes few writes, so we pay
it, and bulk work uses a session for each write.

## A follower that is alive but cut off

At first only a follower that did not answer was avoided, and a refusal just moved that one call elsewhere. That
was a wrong guess. With the follower in use isolated, every write went there first and waited: 100 writers made 229
writes in 12 s, against about 6,000 when healthy.

Avoiding every follower that refuses was not tried: when a shard is down they all refuse, and traffic would chase
from one cache to the next. Instead, a follower is suspected when a call that it refused then goes through, and only
one is at a time. The same 12 s then gave 4,986 writes.

The same run showed a write that took 12 s on a frozen follower, in Python: it queued six seconds for a connection,
and then waited six more on it. The queue now has a limit of 2 s, and the slowest write took 6.4 s.

## Doubt is sticky

Once an attempt has ended in `UNKNOWN` or a broken connection, any later failure is reported as unknown, even a
`CONFLICT`, since the earlier attempt may still land. A connection that never opened leaves no doubt, which is why
the clients turn off the retries of redis-py and ioredis: those hide whether anything was sent.

To see that the test which kills followers can fail, we took `ONCE` out of each client. It failed at once in all
three (blocking, asyncio and TypeScript), each on a write that met its own earlier attempt.

## Python's two clients are one

Retries, routing and discovery are generators that yield what to send. A blocking runner and an asyncio one, of
about fifty lines each, do the sending, and the tests of the graph and of faults run on both.

## The cost of one call

With one call at a time, nothing is batched, so every microsecond of the client's own work shows. The aim is 90% of the rate of raw commands.

We first had to fix the benchmark. It ran each side for three seconds, and a machine's speed drifts more quickly than that: with runs of one second, one build scored from 72% to 115%.
The two sides now alternate every 100 ms. These figures are from an idle virtual machine, with three runs before and six after.

| Share of the raw rate, one call at a time | Before | After 08cef21 |
|---|---|---|
| Python asyncio | 80%, 80%, 87% | 92% to 95% |
| Python, blocking | 73%, 73%, 73% | **83% to 87%** |
| TypeScript | 96%, 91%, 98% | 95% to 100% |

- **Python** makes `Link` and `Object` as named tuples, since a frozen dataclass sets each field through a call. A read passes through fewer nested generators, routes and groups its ids in
  one pass, and skips the records of failed followers while none has failed. We made these changes together, and did not measure each.
- **TypeScript** met the aim already, once it was measured steadily. Its sockets now read into one shared buffer, without a stream, and that gain is within the noise.

The blocking client still misses the aim. Its profile is flat, and it routes: a render takes it 4.5 packets to two followers, where the raw commands take three to one.
