# A stranger's chain of certificates freezes a node, or takes it to gigabytes

**How it showed.** One handshake of 65 KB cost a leader's network thread up to two minutes (`stranger_handshake_freezes_leader`). A few thousand unfinished ones
took it to 2.7 GB (`stranger_certificate_chains_exhaust_memory`).

**Cause.** The verifier searched the caller's whole chain for a path before it checked any signature, and rustls kept the parsed chain until the handshake
ended.

**Fix.** The authority signs every certificate itself, so `SingleCertificate` never searches for a path, and refuses a chain of more than two at once. It wraps the verifiers of clients and of servers
alike.
A first version refused any second certificate. That shut out OpenSSL's clients, such as curl and Python, which append the authority's own.

**Test.** `security::strangers::a_chain_of_certificates_and_a_long_handshake_are_refused`.

**Cost.** A proxy in front of a node cannot show the `liana` commands a chain with an intermediate under `--ca`.

**Review.** Both scripts held again. curl with a node's certificate (TLS 1.2 and 1.3) and `redis-cli --tls` worked in a cluster of this release and the one before, and through each step of a rotation of the CA.

**Further review.** A thousand handshakes with chains of 1 to 3,000 certificates, some of them the cluster's own authority, cost a leader 0.6 s of CPU in all, and no memory.
