# Idle sockets kept clients out of a proxy

**Who found it.** An independent test of the guards.

**How it showed.** Sockets that never logged in filled `--max-clients`, for ten seconds each, and real clients were refused.

**The cause.** The proxy refused every connection at its limit. A node evicts a stranger instead.

**The fix.** The proxy uses the nodes' rule and code: a new client takes the place of the oldest that has not logged in, from the address that has the most.

**The test.** `idle_sockets_keep_no_client_out_of_a_proxy`.

**The cost.** A lock that the threads share, taken twice for each connection.

**A race.** A client counted as a stranger until the turn after its login's reply, so it could be evicted although it had been told `OK`. The test failed in five of eight runs on busy cores. It now stops counting before that reply leaves.
