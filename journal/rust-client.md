# The Rust client

It is built on the `redis` crate's multiplexed connection, which brings TLS and `AUTH`, and pipelines the commands of
all callers onto one socket. Merging different users' reads into one `READ` was not tried: each user has their own
token, and a `READ` takes one.

Each follower gets two connections. Writes, `FRESH` and a `MAXAGE` under a second may cross regions, and take the second.
At first that was because replies came in order. Now it takes [tickets](tickets.md), and the second remains because a flood of writes can
make a follower stop reading a connection. Every write carries `SESSION`, if only an empty one. Otherwise the connection would be
a session, and every user's reads would wait for every other's writes.

A frozen follower breaks no connection. A plain read is [hedged](hedging.md) after 20 ms, or if it cannot be, goes to another after one second; a write waits the
contract's five, and one more. The follower is then avoided until it answers a `PING`.

An error speaks of one attempt, and the caller wants to know about all of them. So once an attempt has had no outcome,
any later refusal is reported as `Unknown`, with the `ONCE` key. The exception is a conflict on a version other than 0:
that version never comes back, so the first attempt can no longer take effect.
