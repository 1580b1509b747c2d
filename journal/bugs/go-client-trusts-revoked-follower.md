# The Go client trusted a revoked follower

**Status: fixed.**

**How it showed.** Found by an independent test of the clients and connectors. Given a `ca.pem` that listed a follower as revoked, it sent that follower its password, and believed the answers (`testing/defects/tools/go_client_trusts_revoked_follower.py`).

**Cause.** `ca.pem` carries its lists as text between the certificates. A Go program hands the client an `x509.CertPool`, which has dropped that text.

**Fix.** `liana keys` now also signs the authority's certificate again, with the same key, subject and expiry, and with a name `SERIAL.revoked.invalid` for each revoked certificate. The pool keeps that, and Go returns it as the end of the verified chain. The client looks there after the handshake, before it sends anything, also with a dialer of the caller's. So an unchanged program is safe.

Three other ways were considered, and not built:

- A helper that makes the `tls.Config` from `ca.pem` leaves every program that does not call it exposed.
- To refuse any other `tls.Config` is safe, but breaks every Go program that uses TLS.
- An extension of the certificate needs an object identifier. Those that need no registration have a 128-bit arc, which Go's parser refuses.

**What is left.** A `ca.pem` that an earlier release wrote has no such names, so the changelog says to repeat the revocation. The Go client does not read `ca.crl`.

**Tests.** `TestARevokedFollowerGetsNoPassword`, which fails with the program of 1d5d46e6, and with its client.

**Cost.** About 70 bytes of `ca.pem` for each revoked certificate, and a search of them for each new connection. The authority's certificate gets a new fingerprint with each change of the file after a revocation.
