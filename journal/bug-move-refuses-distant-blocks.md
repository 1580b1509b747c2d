# A move between distant regions refuses some blocks

**Status: open.**

**How it showed.** In [the check of the promises](../testing/promises/PROMISES.md), profile `far`, seed 988679, a block and the write behind it got `UNAVAILABLE` after 2.3 s, while homes moved and nothing had failed.
In `move_between_distant_regions_refuses_blocks.py`, with round trips of 350 ms, about 1% of the blocks fail during the moves, and none before them. At 640513e4 it was 2%. At 280 ms, none of 7,954 failed in that script.

**Cause.** A handover pauses a shard's writes for up to a second and four round trips. A block with links needs six round trips, and is [not sent](../core/follower/src/writes/queue.rs) without time for them all.
At 350 ms that leaves it 1.8 s to wait, and the pause can take 2.4 s.

**Failed attempt.** A successor now [passes results back](bug-successor-takes-results.md), so the primary was made to hand over without waiting for its outbox. In two runs, 24 and 36 blocks still failed, against 36 before.

**Still to try.** The successor could take the writes that arrive during its election, which would save the round trip in which followers learn of it. A block whose other shard is pausing could be sent at once, since the outbox waits anyway.
