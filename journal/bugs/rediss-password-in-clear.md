# With a `rediss://` URL, the tools also send the password in the clear

**How it showed.** `liana backup --connect rediss://…` without `--ca` opened a second, plain connection and sent `AUTH` on it
(`rediss_url_sends_password_in_clear`).

**Cause.** The search for lost shards dropped the URL's scheme, and no `--ca` meant no TLS.

**Fix.** That connection now uses TLS with the system's authorities. Two siblings went too. In a list of seeds, one `rediss://` URL now puts all of them on TLS,
in the tools and in the Rust client. In Python, `ssl_ca_certs` alone turns TLS on.

**Test.** `security::clients::with_a_rediss_url_every_connection_of_a_tool_begins_with_tls`.

**Cost.** None. A password with neither `--ca` nor `rediss://` is still sent without TLS, as asked.

**Review.** The script held again. Python's `ssl_ca_certs` had no test. `test_an_authority_alone_turns_tls_on` now fails without the fix.

**Further review.** A reviewer captured all packets while `status`, `check`, `backup`, `recover`, `upgrade`, `changes` and `reconfigure` ran with `rediss://`, `REDISS://`, `valkeys://` and a mixed list. None carried the password. `status` and `recover` refuse such a URL.
