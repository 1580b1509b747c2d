# A removed user can still write over HTTP

**How it showed.** A request whose body was held back wrote nine seconds after its user's removal (`removed_password_still_writes_over_http`).

**Cause.** The password was checked only when the headers arrived. A reload closed only connections with a revoked certificate, and let even those finish their
request.

**Fix.** A connection remembers the user that it showed last. A reload that removes that user, lowers its role or revokes the certificate drops the connection
at once.

**Test.** `security::rotation::a_removed_user_cannot_finish_an_http_write_that_it_has_begun`.

**Cost.** An idle HTTP connection that last used a retired password is closed, as one for RESP is.

**Review.** The script held again.

**Further review.** Four writes were left unfinished across the removal: a block, half of a command, an HTTP body with Basic credentials, and HTTP headers on a connection that had last shown another user. None was made.
