# With gevent, eventlet or truststore, Python's check of revocations failed

**Who found it.** An independent test of the clients. No release had it.

**How it showed.** Once `ca.pem` carried a list, no connection succeeded under gevent. With the other two, the client logged in at a revoked follower.

**The cause.** The check was in a subclass of `SSLSocket`, which those libraries call differently, or not at all.

**The fix.** The client checks the certificate itself, after the handshake and before it sends anything.

**The test.** `test_revocations_need_no_hook_of_the_ssl_module`.

**The cost.** None.
