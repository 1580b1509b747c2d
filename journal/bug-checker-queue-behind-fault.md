# The simulator demanded a write that was queued behind a fault by way of another write

**Status: the check was wrong, and has been replaced.** The follower is unchanged.

**How it showed.** In damage seed 141002329, a link got `OVERLOADED` after waiting 3.56 s of its 4.2.

**Cause.** A block for a damaged shard ended in `UNKNOWN` after 4.2 s. A second block waited for it, a third for the second, and the link for the third. After so slow a turn, [a write needs 1.4 s](bug-chain-shed-early.md), since the follower cannot tell an outage from a slow disk.
The check allowed that only to a write that named an item of a write which the fault could hit. The third block and the link were on healthy shards, so it judged the link as if no turn had been slow.

**Fix.** [The check](../testing/sim/src/clients/client_pool/replies.rs) allows the 1.4 s to every write in such a queue. It still demands the code `OVERLOADED`, the reason, two writes ahead, and a wait of 2.8 s. A queue that no fault has hit is judged as before.

**Rejected.** The follower could ignore a turn that has timed out. It would then send writes to a failed or slow shard with 0.3 s left, and they would end in `UNKNOWN` where they are now refused.

**Test.** The seed is in `damage_seeds_that_once_failed_pass`.
