# A client returns a deleted object that it had only ever seen absent

**How it shows.** A client's first read of an object is a `FRESH` one, which finds it deleted. The region is cut off, and its follower falls back on an older replica. A plain read, on the client's other connection, returns the object.
Promise 8 holds, since it concerns one connection. [The clients' wider promise](../../docs/use/hedging.md#monotonic-reads-across-followers) does not.

**Cause.** An absent object has no version, so the clients record an absence only after a version that they have returned.

**Attempt.** The Python client recorded every absence, as the lowest state. The script then said `held`. But the table forgets its lowest states first, and after 40,000 other items it accepted the deleted object again.
It also discarded a newly created object that another connection showed, since that looks the same as a deleted one. So a common read would be repeated, and could end as a `FRESH` one, which fails in a partition.
The attempt was dropped, and was not built for the other two clients. A whole fix needs a version in the reply for an absent object.

**Fix.** [`CLIENT ABSENCES` gives that version](../versions-of-absences.md), and the three clients record it.

**Test.** `tools/client_returns_object_that_it_saw_deleted.py`, the story `a_client_that_has_only_seen_an_object_absent_discards_it_from_a_follower_that_is_behind`, and the clients' tests of hedging.
