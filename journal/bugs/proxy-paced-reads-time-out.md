# The proxy's pacing failed a deep pipeline of wide reads

**It is fixed.** An independent test of the fixes to the proxy and the clients found it. No release had it.

**How it showed.** One client pipelined 800 `READ`s of 1,000 ids, with a round trip of 4 ms to a healthy follower. Over 135,000 items got `UNAVAILABLE`.

**Cause.** [Pacing](proxy-large-reads-stall-others.md) sends 256 items in a round trip, but the connection took as many commands as before, and their deadlines ran.

**Fix.** While parts wait to be sent, a connection takes no command beyond 8,192 unanswered parts.

**Test.** `connections/proxy_paced_reads_time_out.py`, which fails without the fix. `make defects` runs it.

**Cost.** The rest of such a pipeline waited in its socket, for about four times as long as with 0404238f. It now [moves to a private link](bulk-load-waits-in-socket.md#through-a-proxy).
