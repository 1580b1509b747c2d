# A proxy made different clients' writes take turns

**It is fixed.** A reading of the proxy and an independent test of it both found it.

**How it showed.** Clients that pipelined nothing sent 30 merges and blocks a second to one distant object. Through the proxy, 91 of 300 got `OVERLOADED`, with no fault. Sent straight to the follower, none did.

**Cause.** The proxy's clients share a connection for writes, and a follower keeps the order of all of a connection's writes to one item. The proxy cannot send [`CLIENT UNORDERED`](sessions-take-turns.md), since it owes each client its own order.

**Fix.** After `CLIENT ORDER n`, a follower orders a write only with those that were sent under the same number. The proxy sends that whenever the next write is another client's. An earlier follower answers `ERR`, and orders all the writes as before.

**Test.** The process test `the_writes_of_a_proxys_clients_do_not_wait_for_each_other`, which failed without the fix.

**Cost.** Up to one more small command for each write through a proxy.
