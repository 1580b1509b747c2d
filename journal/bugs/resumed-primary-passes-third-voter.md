# A resumed primary kept its own entry beside a voter that had the committed one

Fixed in format 10.

**How it showed.** In a story, A committed a write with B while C was cut off, was resumed from a snapshot, and [proposed another entry in that place](resumed-primary-reuses-log-position.md). C caught up from B, and B died. A never restarted, followed C, and applied its own entry.

**Cause.** C had no mark of A's from after the snapshot, so it admitted A. Only a replica that had restarted compared its proposals. This was not the case that no node can detect, since C had the entry.

**Fix.** A resumed process must connect again. So each new connection to a member, like a start, [puts the replica's own uncommitted proposals in doubt](../../core/consensus/src/recovery/own_proposals.rs), until it commits a later entry.

**Test.** The story `a_resumed_primary_that_never_restarts_compares_its_entries_with_a_peer_that_had_them_from_another`, which failed before.

**Cost.** A primary that was deposed in a partition may catch up one heartbeat later. A handover on unbroken connections costs nothing more.

**Review.** An independent reviewer followed the resume with 599 random series of restarts, power cuts, partitions and broken connections, half of them with very short logs. The write was kept in each.
