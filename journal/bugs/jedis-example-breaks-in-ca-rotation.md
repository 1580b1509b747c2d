# The Jedis example could not connect during a rotation of the CA

**Status: fixed.**

**How it showed.** Found by an independent test that followed the manual as a new user. After `liana keys ca switch`, the example failed with the `ca.pem` that holds both authorities.

**Cause.** It read only the file's first certificate.

**Fix.** It trusts them all.

**Tests.** `examples/cluster-clients/test_cluster_clients.py` gives each of the five examples a `ca.pem` with two authorities and a revocation. Jedis's case fails without the fix. It needs Java, so `make test-cluster-clients` runs it.

**Cost.** None.
