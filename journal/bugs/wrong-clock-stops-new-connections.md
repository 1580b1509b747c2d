# A node whose clock is past the certificates' expiry can make no new connection

**How it showed.** It was a documented limit.

**Cause.** TLS read the machine's clock, although the node knew from its peers that the clock was wrong.

**Fix.** Handshakes and reloads check certificates by the corrected time. A node that starts with such a clock has no peers to correct it, and still refuses to
start.

**Test.** `clocks::a_leader_whose_clock_is_past_every_certificates_expiry_still_makes_new_connections`.

**Cost.** Peers that can outvote a node's clock now also decide which certificates it takes for expired.

**Review.** The test passed again. The page on rotating keys still said that such a node makes no new links, and is corrected.
