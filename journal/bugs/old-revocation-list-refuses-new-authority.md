# A client with an old `ca.crl` refused a new authority's certificates

**Who found it.** An independent test of revocations.

**How it showed.** A Python or TypeScript client got the new `ca.pem` of a rotation, and kept its `ca.crl`. From the switch on, it refused every follower.

**The cause.** Both gave `ca.crl` to OpenSSL, which then demands a list from every authority.

**The fix.** They search `ca.crl` for the certificate's entry, as they do [the lists in `ca.pem`](clients-with-only-the-authority.md). The search now matches the whole encoding of a serial number, so it also suits an authority with short ones. An empty or malformed file is still an error. The asyncio client had reported that error as a silent follower, and now names it.

**The tests.** `test_an_old_revocation_list_lets_a_new_authority_pass`, `test_a_file_without_a_whole_list_is_an_error`, and their counterpart in `security.test.ts`.

**The cost.** A list's signature and dates are no longer checked. Whoever can change that file can usually change the authority beside it.
