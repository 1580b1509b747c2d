# The Python client accepted a revoked follower although `ca.crl` lay beside its authority

**Who found it.** A review of the limits that the documents admitted.

**How it showed.** A client that was given only the path of `ca.pem` logged in at a follower that `ca.crl` revoked.

**The cause.** It read the list only if `ssl_crl` named it.

**The fix.** It reads the file beside the authority, as the `liana` commands do. The TypeScript guide's example now passes the list too. A release also fails if the check of advisories cannot run, though that workflow has not run yet.

**The test.** `test_a_revoked_follower_gets_no_password`, in [test_security.py](../../clients/python/tests/test_security.py).

**The cost.** OpenSSL wants a list for each authority, so `ca.crl` must be replaced whenever `ca.pem` is.

**The other clients** have [a fix of their own](clients-with-only-the-authority.md).
