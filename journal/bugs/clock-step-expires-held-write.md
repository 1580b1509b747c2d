# A step of a follower's clock refuses a write that is waiting its turn

**Fixed, unless the write is rerouted.** The simulator found it, in seed 510002182 at 6c20c262, and again in seed 1445 at 8bc01bd3.

**How it shows.** Every clock had been put 105 s ahead. Five seconds later, a block with `ONCE` that had waited 0.3 s for an earlier write got `UNAVAILABLE the write was delayed for too long`.

**Cause.** A held write with a key must not outlive that key while its machine is stopped, so its expiry counts the wall time since it was taken. The follower's corrected clock made the step during the wait, which is just what the end of such a stop looks like.

**Fix.** The session also notes the age and the history of the write's shard when it takes the write. If the write goes to that shard in that history, its wait counts as the shorter of the two measures.
The expiry that the age gives is the one that the write would have had if it had not been held, so it is as safe. A keyed write costs one more allocation and one short lock, which we did not time.

**Test.** `a_held_write_outlasts_the_correction_of_its_followers_clock` fails without the fix, and so does seed 1445. Only a unit test shows that a real stop still counts by the age.
Two stories of a stop passed even with that measure broken, because the write was released under its old watermark.

**Rejected.** The write could be dated by the later of the follower's clock and its shard's. But a primary whose clock is ahead would then hide a real stop, and the write could be made twice.

**What is left.** By reading, a held write that is rerouted to another shard is still dated by the wall clock alone. That would need the age of each shard that it could go to.
