# A step of a follower's clock refuses a write that is waiting its turn

**It is open.** The simulator found it, in seed 510002182 at 6c20c262.

**How it shows.** Every clock had been put 105 s ahead. Five seconds later, a block with `ONCE` that had waited 0.3 s for an earlier write got `UNAVAILABLE the write was delayed for too long`.

**Cause.** A held write with a key must not outlive that key while its machine is stopped, so its expiry counts the wall time since it was taken. The follower's corrected clock made the step during the wait, which is just what the end of such a stop looks like.

**Test.** The expected failure `a_held_write_outlasts_the_correction_of_its_followers_clock`.

**Rejected.** The write could be dated by the later of the follower's clock and its shard's. But a primary whose clock is ahead would then hide a real stop, and the write could be made twice.

**Considered.** The session could note the shard's age when it takes the write. But a held write can be rerouted to another shard, and a recovery can set an age back, so it would need the age and the history of each possible shard. A mistake there makes a write twice, to save a very rare refusal.
