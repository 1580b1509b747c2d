# A held write of the Go client was made twice

**Status: fixed.**

**How it showed.** Found by an independent test of the clients. A TCP relay held a write for 15 minutes, and it then overwrote the same client's newer one (`testing/defects/tools/go_write_is_made_twice.py`, and `frozen_proxy_repeats_go_write.py`).

**Cause.** The Go client came after [the lease](proxy-delays-clients-write.md), and sent none.

**Fix.** Each attempt at a write takes a connection, sends `CLIENT LEASE`, waits for the reply, and only then sends the write. Of the other clients' guards:

- It already began no retry after 270 s by either clock. It now checks that again after the lease, which covers a freeze while it dials.
- It does not reset a connection that it gives up. The lease makes whatever that still delivers harmless.
- A write is now sent on an idle connection only once that has replied, so a dead one gives `UNAVAILABLE` and not `UNKNOWN`.

Writes have a pool of their own, since a lease would otherwise end a connection at a later write through `Client.Redis`.

**What else was tried.** go-redis does not say which connection a command will get, so a lease cannot be kept for 15 s as in the other clients. Leasing in `OnConnect`, with connections that live for 15 s, would repeat every TLS handshake that often. Neither was built.

**Tests.** `TestAWriteWaitsForTheReplyToALease`, which fails without the fix. `frozen_proxy_repeats_go_write.py` demanded `UNKNOWN` from the frozen proxy. The write is now never sent, so it also takes `UNAVAILABLE`, and gives the key itself.

**Cost.** One more round trip to the proxy for each write, which the proxy answers itself. On a shared machine that was lost in the syncs: 5.4, 10.3 and 6.4 ms a write before, and 2.9, 5.4 and 3.6 after, in alternating runs.
