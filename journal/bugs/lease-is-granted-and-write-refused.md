# Long after a freeze, the Go client's writes end in `UNKNOWN`

**It is fixed.**

**Found by** an independent test of the clients and connectors.

**How it showed.** A proxy or a follower is stopped for 32 s, while a Go client has 40 idle connections. Ten seconds after it has woken, a lone write ends in `ErrUnknown` after 10 s, and so does the next.

**Cause.** After a freeze, each open connection is closed at its next write, which may have waited through it. Nothing ended that distrust. Each of the Go client's attempts took another such connection from its pool, and backed off in between.
The proxy had just been given that rule, so there it was a regression.

**Fix.** `CLIENT LEASE` ends the distrust, at both. Its client sends nothing until it has the reply, so what follows was sent after the freeze, and the lease bounds its age.

**A first form was wrong.** An independent test of the fix pipelined a write behind the lease, which the protocol forbids, into a frozen proxy. It landed on a newer one, as it would not have without the lease. A follower did not make it. So at a proxy, a lease with any input behind it ends no distrust.

**Cost.** None that was measured.

**Tests.** `go_write_fails_long_after_proxy_froze.py`, also with `DIRECT=1`, fails without the fix. CI runs `a_follower_answers_the_write_of_an_old_connection_that_has_renewed_its_lease_since_a_long_suspend`, and the end of `a_proxy_makes_no_write_that_has_waited_in_a_socket_or_a_backlog_through_a_long_suspend`.
