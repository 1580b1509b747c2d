# A leader of format 10's release could lose writes during an upgrade

**It is fixed.** An independent reading of the documents found it. Nobody staged it on real processes.

**How it showed.** The manual says that every promise holds during an upgrade. But [the journal admitted](../unfinalised-safety.md#what-is-left) that a leader of commit d155d02d answers no inquiry, follows any later history, and trusts its clock. Each can hide or cause a loss.

**Cause.** This release still served in format 10, two formats behind its own, and so beside that program. No rule on another node can change what such a leader answers. The simulator's random upgrades had also stopped covering that format.

**Fix.** Format 10 is [retired like the two before it](../retired-formats.md). All three now migrate to format 11.

- No node connects to a release that lacks format 11, or to one that has been left out of a migration.
- A node of format 11's release that has started from a first cluster file of format 10 offers that format too. It is admitted if the cluster has really finalised format 11, or a follower could not be rolled back.
- The controller's first change writes format 11 into the config. Our first version left the old number there, and an independent test showed that format 11's release then went back to format 10.

The code that only format 10 needed is deleted: a probe for each pair of shards, replies that [waited for a trim](handover-ends-before-trim.md), and marks that hid new keys from the old program. That also ends a refusal of retried links during moves, and the lack of a controller.

**Test.** `a_cluster_of_every_frozen_format_that_was_killed_under_load_opens_whole` migrates a saved cluster of format 10, sees the old release refused, and awaits that change.
The stories that ran in formats 10 and 11 now run in 11 and 12. Those of the deleted probes were deleted, and each has its twin in `outbox_numbers/inquiries.rs`.

**Cost.** A cluster in format 10 needs an outage, or an upgrade through commit 0404238f. During an upgrade from format 11, a node that still runs that release has that release's bugs, as it had before the upgrade began.
