# A client that had only `ca.pem` accepted a revoked follower

**Who found it.** A review of the limits that the documents admitted.

**How it showed.** After `liana keys revoke`, a client that was given the present `ca.pem` still sent its password to the revoked follower.

**The cause.** Revocations were only in `ca.crl`. The Rust and TypeScript clients get the authority's bytes and no path, so they cannot look beside it, and the guide gives clients no other file.

**The fix.** Once a certificate is revoked, `ca.pem` carries each authority's list in a line of text before its certificate. All three clients, the commands and the nodes obey it. If `ca.crl` differs, the newer list counts.

| Not chosen | Why |
|---|---|
| An `X509 CRL` block in `ca.pem` | Java's `CertificateFactory` refuses such a file. It skips the line of text, as do OpenSSL, Node, Go and rustls. |
| Refuse an authority that comes without a list | It breaks every program that follows the guide, and a list can be as old as the authority's file. |

**The tests.** `a_client_that_has_only_the_authoritys_file_refuses_a_revoked_follower_and_no_other`, its namesake in `security.test.ts`, and the end of `test_a_revoked_follower_gets_no_password`.

**The cost.** `ca.pem` changes with each revocation. One that an earlier release made enters the file at the next `liana keys revoke`, which may be repeated.

**Review.** Python and TypeScript first gave the carried lists to OpenSSL. An independent test showed that they then refused every follower if their clock was behind the list's, if one authority had no list, or if Python could write no temporary file.
An older list from the same second could also win (`test_the_newer_of_two_revocation_lists_counts`). They now look for the certificate's serial number in those lines. `liana status --keys` also counted each revocation twice.
Those cases' tests are `test_a_carried_list_refuses_no_follower_that_it_does_not_name`, its counterpart in `security.test.ts`, and `a_revocation_counts_once_although_two_files_list_it`. `ca.crl` [had the same fault](old-revocation-list-refuses-new-authority.md).
An earlier release's `liana keys` does not update the lists in `ca.pem`, so use this release's once the file has them.

**What stays as it is.**

- No client can learn of a revocation from the follower that it doubts, so it needs the new file.
- Expiry ends no open connection. All nodes' certificates expire together, so one forgotten renewal would stop every shard, and the guide promises the opposite. A revocation ends such a connection, since `still_trusts` checks the certificate as of its last valid second.
- `make test` skips the check of advisories where it cannot fetch them, and a release does not. We had no access to that database, nor to npm's, so neither check has run.
