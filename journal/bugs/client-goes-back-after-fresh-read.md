# A client returned an older value after a `FRESH` read

**How it showed.** A `FRESH` read returned a value that the region's replica lacked, and the region was then cut off. A plain read returned the old value, in all three clients.

**Cause.** The clients accept an older answer from the origin of the newest, since one connection never goes back. But they took a follower's two connections for one origin.

**Fix.** Each connection is an origin of its own. Accepting an older answer only if the reads overlapped would have left a hole: an object that a `FRESH` read had shown could still be reported absent.

**Test.** `after_a_fallback_the_rust_client_does_not_go_back_on_a_fresh_read`, and the tests of origins in `test_connections.py` and `connections.test.ts`.

**Cost.** If an object that was last shown by a `FRESH` read is deleted, the next plain read of it becomes a `FRESH` one, which fails while the region is cut off.

**Review.** An independent reviewer ran the Python reproduction again, and it held. No new attack was tried.

**Review.** A second reviewer put the Python and TypeScript clients through a fallback, after `FRESH`, `MAXAGE`, `SESSION` and plain reads of updated, created and deleted objects and of lists, cached or not.
Of 80 cases, 76 kept their answer or were refused. In the others, an object that the client had only ever seen absent came back, which was [fixed later](client-forgets-absence.md).

**Review.** A third reviewer put the Rust client through 24 such cases. All kept their answer or were refused, but for one of that stated limit.
