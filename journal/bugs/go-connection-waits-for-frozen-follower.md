# The Go client's new connections wait for a frozen follower

**It is fixed.**

**Found by** an independent test of the clients and connectors.

**How it showed.** One of three followers has just frozen. Of 20 cached reads through a proxy that each need a new connection, about five miss a deadline of 500 ms. The previous release's client missed none.

**Cause.** The fix that keeps the Go client to one region sends `INFO` on each new connection. The proxy passes that to any follower, and hedges only reads.

**Fix.** The client asks `INFO region`, which the proxy answers itself, since it checks the region of each of its links. Followers and earlier proxies ignore the word, and give every field.
Checking only the connections for writes would have let reads move to another region in silence.

**Cost.** Through a proxy, `INFO region` has only that field.

**Tests.** `go_new_connections_wait_for_frozen_follower.py` fails without the fix. CI runs `the_region_is_named_although_no_follower_answers`.
