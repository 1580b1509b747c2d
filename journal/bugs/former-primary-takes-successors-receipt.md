# A former primary took the receipt of its successor's block

Seed 58 of the simulator found this, when the commands that it draws changed: a block got `UNKNOWN` during a reconfiguration, with no fault.

Both shards of the block had just been handed over. The coordinator's former primary still had a client to answer, and its delivery had been refused. When it sent again,
it sent the whole outbox of its replica, which by then held a part of a block that the successor had decided. That delivery arrived first. A destination sends a part's
receipt only to the leader that delivered it first, so the successor waited until its client's time was up. The block itself was complete.

A successor already passes such receipts to its predecessor. We did not add the reverse, since the predecessor has no reason to send those rows. It now stops at
the last row for which it has a client waiting.

No story stages this. Seed 58 fails at the commit before the fix.
