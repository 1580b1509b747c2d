# A proxy that woke from a long freeze made a write again

**Status: fixed.**

**How it showed.** Found by an independent test of the clients. A proxy was stopped with a keyed write in its socket. The client retried elsewhere, and wrote a newer value. After 15 minutes the proxy woke, and made the old write over it (`testing/defects/tools/frozen_proxy_repeats_once_write.py`).

**Cause.** The proxy stands in for a follower, and had only one of [the follower's guards](frozen-follower-repeats-once-write.md). It dated a command when it read it, and sent it on under a new lease of its own.

**Fix.** We compared the two, guard by guard. What both now use is in `core/protocol/src/input_age.rs` and `server/os`.

| The follower's guard | The proxy before | Now |
|---|---|---|
| After a freeze of 30 s, an open connection or one from the listener's backlog ends at its next write | None | The same. It reads the clock between a socket and its commands. |
| The steady clock counts a suspend | Only a retry after `UNKNOWN` did. A refused write was retried, and a client's lease lasted, across a suspend. | The same clock, for everything |
| A write past its deadline is never sent | A write that was queued just after the freeze got a new lease | Every link is dropped at the freeze, and the writes on it are too old to be retried |
| A keyed write that may have waited 45 s in its connection is not made | None for a command that had half arrived, or behind unread replies | The same `InputAge` |
| The kernel ends a connection that is out of reach for 45 s | None | The same options |
| `CLIENT LEASE` | Yes | Yes |

**What else was tried.** We considered the clients' `Stopwatch` as the proxy's clock, which needs no new crate. But it follows the wall clock, so a step of that would have failed every command in flight.

**Tests.** `proxy::freezes::a_proxy_makes_no_write_that_has_waited_in_a_socket_or_a_backlog_through_a_long_suspend` and `a_proxy_makes_no_keyed_write_that_has_waited_for_its_client_to_send_the_rest`. Both fail on 1d5d46e6. The socket's options have only a unit test.

**Cost.** Clients that write must reconnect after the proxy has been frozen for 30 s. Each turn of a connection reads the clock up to four times, where it read it once. That was not measured by itself.
