# In format 10, the retry of a link ends in `UNKNOWN` if both of its shards hand over at once

**Status: ended with [format 10](old-release-loses-writes-in-upgrade.md).** The test is `pipelines::the_retry_of_a_link_is_answered_while_both_of_its_shards_move`.

**How it shows.** In seed 450003209, at ed53cd5e, the voters of a cluster in format 10 changed, between regions 200 ms apart and with no fault. The retry of a `LINK.DEL` got `UNKNOWN` after 1.5 s.
Seed 460031789, at 13c6edfe, showed the same for the retry of a `LINK.ADD`, after 1.7 s, with round trips of about 210 ms.

**Cause.** In format 10, such a reply [waits until its outbox row is trimmed in the same term](../unfinalised-safety.md), and a handover waits for that for at most a second.
The inverse's shard was holding an election too, and refused the delivery at first. So the second passed, and the term ended.

**Attempts.** None. A longer wait would pause all of the shard's writes for longer, and even one second [made moves fail distant blocks](move-refuses-distant-blocks.md). Format 11 needs no trim, so finalising the upgrade ends the bug.
