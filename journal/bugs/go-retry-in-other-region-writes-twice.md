# The Go client repeated a write in another region

**Status: fixed.**

**How it showed.** Found by an independent test of the clients and connectors. A balancer lost a reply, and sent the next connection to another region. One `AddObject` made two objects, and reported success (`testing/defects/tools/go_retry_in_other_region_writes_twice.py`).

**Cause.** A `ONCE` key is good in one region only. The other three clients ask each new connection for its region, and the Go client did not.

**Fix.** Each new connection, in both pools, sends `INFO` before it carries a command, and is dropped unless it is in the region of the client's first. A proxy passes `INFO` on, so one that is restarted for another region is refused too. The write ends as `ErrUnknown`, with its key.

The other clients' guards were then compared with Go's, by reading. It has the lease, the last retry at 270 s by both clocks, the key on every write, the session's turn behind an abandoned write, the limit of three refusals, and the fallback from `TIMEOUT`. The lease's round trip also serves as the check of an idle connection. It lacked [revocations](go-client-trusts-revoked-follower.md) and [one size](go-sends-replace-of-over-16-mib.md). It leaves routing, hedging and the table of seen versions to the proxy.

**Tests.** `TestAWriteIsRetriedOnlyInItsRegion`, which fails without the fix.

**Cost.** One round trip for each new connection, and nothing for a call. A process whose address is moved to another region on purpose must make a new client, as in the other languages.
