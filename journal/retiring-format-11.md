# Retiring format 11

**The problem.** Five known issues needed a node that served in format 11, and none could be fixed there, since the format is frozen. Each of 28 places chose between formats 11 and 12.

**The choice** is the one that retired format 10: `Formats::KNOWN` rises, and an older cluster is stopped, and migrates as it starts. The state machine keeps its choices, because a stopped cluster's logs are unequal.

**A config that still names format 11.** A migrated cluster runs in format 12 before its config says so. Edits went by the migrated format and validation by the named one, so an early edit would have made an invalid config.
Making every successor name the migrated format would have changed the frozen configs of formats 8 and 9. We deleted the format from the validation instead: no node that could misread those fields is admitted.

**What format 11 had been hiding.** Two stories caught their planted defects only in format 11. From format 12 on, restarted voters wait for the followers, and that wait covered for the rule under test.
`former-voters-do-not-listen` is now staged without that wait and with a cut of 600 ms: a scan showed it caught from 400 ms on, and the right code safe up to 700.
`delivery-ignores-lineage` is staged with slow reads, so that the delivery comes before the inquiry's answer. We had guessed that waiving the wait would be enough for the first, and it was not.

**What also went.** A follower used to measure a dial's round trip, to tell an old leader's region from a nearby proxy. An abandoned load was announced to every shard.
The planted defect `new-message-sent-to-old-release` went too, for want of a message that the previous release did not know.

## Rows with a version

Four kinds of row were decoded by trying one layout after another. The shard's counters already began with the format. The outbox's cursors, the purges and the feed's segments began with a number, so any first byte was possible.
They now begin with a padded zero, which no writer has made, and their version. That costs 3 bytes. The older layouts are read field by field, and must stay for as long as old folders open.

The log's header and the inventory belong to one node, and have no entry at which their format changes. They keep their layouts.

Format 13 also stops padding the outbox. That showed a place where the simulator's model had leant on the padding: the retry of a block's part whose key a recovery has lost now makes no row.
