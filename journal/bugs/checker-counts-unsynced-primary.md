# The simulator counts a sole voter's term that never reached its disk

**Status: fixed.** The bug was in the checker, and not in the server.

**How it showed.** Seed 170002629 reported two primaries in one term.

**Cause.** A shard was growing from one voter to three. The first restarted without knowing that the change was committed, so it was still the sole voter, and won term 2 at once. It lost power before that term was synced.
It had sent no Raft message and committed nothing in it, since a primary does neither until its term is on disk. After its next start it voted for another in term 2.

**Fix.** The checker records a sole voter as a term's primary only once that term is synced. Any other primary is recorded at once, as before, and every primary is still compared with the one that is recorded.

**Test.** The seed is in `seeds_that_once_failed_pass`, and fails without the change.

**Cost.** None.

**Review.** By reading, the check is as strict for every term in which anything is sent or committed. A follower may hear of the unsynced primary, but its route names the node as well as the term, and it concludes nothing from a term about a write's fate.
A write that it sent there is lost with the power, and ends in `UNKNOWN`.
