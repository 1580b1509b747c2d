# With revocation lists, the Rust client left unsent writes to the kernel

**Who found it.** A reading of the client. It has not shown on real processes.

**How it would show.** A write takes effect twice. The client gives up a connection in a partition and retries elsewhere, and the kernel delivers the first attempt after the write's `ONCE` key has expired.
A follower that knows leases refuses such a write, so this is the second of two guards.

**The cause.** A client with revocation lists opens its own sockets, and did not set the zero linger that its other sockets have.

**The fix.** It sets it, so closing resets the connection.

**The test.** `the_rust_client_resets_the_connections_that_it_gives_up_with_or_without_revocation_lists`. It fails with the fix reverted.

**The cost.** None.
