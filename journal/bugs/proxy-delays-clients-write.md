# A proxy held a write of Liana's own client past its key, and it was made twice

**How it showed.** A proxy stalled with a write in its buffer. The Python client made the write on another connection, and then wrote a newer value. A quarter of an hour later the proxy delivered the first attempt,
which overwrote that value (`testing/defects/tools/proxy_delays_clients_write_past_its_key.py`).

**Cause.** Nothing in a command says when it was sent, so [the follower could not tell](frozen-follower-repeats-once-write.md#what-no-follower-can-tell) it from a new one.

**Fix.** The three clients, and so the tools, send `CLIENT LEASE` on their connection for writes, and send nothing more until it is answered. Whatever follows it was therefore sent after the follower had seen it.
The follower closes the connection at a write that comes over 45 s later. A client renews the lease before a command if it is 15 s old. Only the follower's steady clock decides, so a client with wrong clocks
loses at most a connection. No format is needed. An older follower answers `ERR`, which the clients ignore, and gives no such protection.

**Considered.** Each write could carry the client's monotonic time since the handshake. That needs no round trip, but the drift between the two clocks would add up over a connection's life.

**Tests.** `freezes::a_follower_makes_no_write_of_the_rust_client_that_a_proxy_has_held`, and "a write waits for the reply to a recent lease" in `test_connections.py` and `connections.test.ts`.

**Cost.** A connection for writes waits for one round trip to its follower when it opens, and then at most once in 15 s. In the Rust client, each command on it also takes a lock.

**Review.** The Rust client's lock [let one unpolled command stall all writes](unpolled-command-holds-up-others.md), and was replaced. Then 48 tasks wrote for 50 s through three renewals, with cancellations, and no write failed.
Nothing follows a lease before its reply, even behind 10,000 queued commands, so a proxy cannot hold the two together. The client also wrote through an upgrade from the last release.
