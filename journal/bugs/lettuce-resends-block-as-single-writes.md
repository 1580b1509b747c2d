# Lettuce sends the rest of a block again as single writes

**Status: cannot be prevented.**

**How it showed.** Found by an independent test of the clients and connectors. A follower was killed again and again under a Java program that committed blocks with Lettuce's defaults. After about one kill in 20, a write was made although its block's check failed, and once a write was made twice despite `ONCE`. The application got `ERR`. With `autoReconnect(false)`, 80 kills did no harm.

**Cause.** Lettuce sends every unanswered command again on its next connection. If `MULTI` had been answered, that connection gets the rest of the block without it. A Redis is harmed in the same way.

**Why no follower or proxy can refuse it.** Take a write W of a block, and two clients.

1. One lost its connection after the commands before W were answered. It connects, and sends W. It sends `EXEC` later, after any delay, since its application need not have called `exec()` yet.
2. The other connects, sends the same W as a single write, and waits for the reply.

Until W is answered, the server has received the same bytes from both, the library's name included. It must make the second's write within five seconds, so it makes the first's. Nothing within W tells them apart: the protocol says that `ISOLATED` does nothing outside a block, and that a different command with the same `ONCE` key is a different write. The first connection is no evidence either. It may have carried only `MULTI`, to a follower that has died.

**What was considered.**

| Option | Why not |
|---|---|
| Refuse `ISOLATED` outside a block | It breaks the protocol's promise, and protects only the writes that have the option. A block needs it on one write at most. |
| Refuse the writes behind a stray check, or before a stray `EXEC` that has already arrived | The check may have been answered, and `EXEC` may come in a later packet. So the harm would only become rarer, and a valid write would fail for its neighbour's mistake. |
| Refuse `MULTI` from a client that calls itself Lettuce | It refuses the programs that have turned `autoReconnect` off, and those that follow the manual. |

**What was done.** The manual said that a `ONCE` key makes Lettuce's resending safe. It now says to turn `autoReconnect` off for blocks, and the fault model lists the case. The examples were safe already: Lettuce's sends no block, and the one that sends a block uses Jedis.

**Tests.** `testing/defects/known/resent_tail_of_block_is_single_writes.py` sends such a tail, and is an expected failure.
