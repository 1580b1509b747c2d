# Unfinished handshakes hold memory that no budget counts

**How it showed.** 6,000 partial ClientHellos took an empty follower to 477 MiB (`stranger_partial_handshakes_exhaust_memory`).

**Cause.** rustls buffers up to 64 KiB of a handshake message, hyper as much of a request's head, and the ports limited only the number of connections.

**Fix.** The ports for peers and clients refuse a handshake of over 8 KiB. That alone is not enough, because a stranger can finish the handshake and then fill
the same buffers. So the port for clients charges a stranger twice the bytes that have passed through its TLS, and strangers share a quarter of
`--client-memory`. The HTTP port lets only 64 strangers have sent more than 8 KiB.

**Test.** `security::strangers::strangers_that_hold_much_are_closed_long_before_a_port_is_full_and_before_any_client`, and the test of chains.

**Cost.** If more than 64 new HTTP connections are each part of the way through a first request's head of over 8 KiB, the oldest are closed.

**Review.** The script held again. A config that is posted without a login gets 401, and with a follower's certificate or the role `write` it gets 403. Visitors on the port for peers were [not bounded](visitors-exhaust-leader.md), and now are.

**Further review.** 6,500 strangers sent parts of handshakes of 15 and 60 KB to all four ports, or huge and pipelined logins. The follower peaked at 77 MiB, and the leader at 52.
