# Clients accepted a revoked certificate

**How it showed.** It was a documented limit. After `liana keys revoke`, `liana export` still logged in at the revoked follower with the admin's password, although `ca.crl` lay beside its `ca.pem`.

**Cause.** The Rust and Python clients had no option for a revocation list, and most commands use the Rust client. The TypeScript client passed `crl` on to Node, which reads only the
first list of a file, whereas `ca.crl` has one for each authority.

**Fix.** `Config::revocations` and `ssl_crl` take the file, and the TypeScript client splits it. The commands use the file if it exists. The `redis` crate has no such option, so the Rust
client then opens the TLS connection itself.

**Tests.** `a_command_that_has_the_revocation_list_sends_no_password_to_a_revoked_follower`, and a test of a revoked follower in each of the other two clients.

**Cost.** The Rust client names `tokio-rustls`, which it already depended on through `redis`. Python and Node also refuse a follower whose authority has no list in the file.

**What is left.** A follower that is not yet revoked sees the admin's password. Signed commands would hide it only from Liana's own tools, since a stock client sends `AUTH` before
`LINK.DEFINE`. That needs a second kind of credential, and has not been tried.

**Review.** The Python test fails once the list is no longer checked.
