# The Rust client

The client is built on the `redis` crate's multiplexed connection, which provides TLS and `AUTH`, and pipelines the commands of all callers onto one socket. We did not try merging different users' reads into one `READ`, because each user has their own
token, and a `READ` takes only one.

## Two connections to each follower

Writes, `FRESH` reads and reads with a `MAXAGE` under a second may cross regions, so they use a second connection. At first that was because replies came in order. The client now uses [tickets](tickets.md), but the second connection remains, because a flood of writes can
make a follower stop reading from a connection. Every write carries `SESSION`, even if its token is empty. Otherwise the follower would treat the shared connection as one session, and every user's reads would wait for every other user's writes.

## A follower that stops answering

A paused follower breaks no connection, so the client needs timeouts. A plain read is [hedged](hedging.md) after 20 ms. If it cannot be hedged, it goes to another follower after one second. A write waits for the
five seconds that the protocol allows, and one more. The client then avoids that follower until it answers a `PING`.

## Reporting the outcome of several attempts

A server's error describes one attempt, but the caller wants to know about all of them. So once an attempt has had an unknown outcome, the client reports any later refusal as `Unknown`, together with the `ONCE` key. The exception is a conflict on a version other than 0.
That version can never come back, so the first attempt can no longer take effect.
