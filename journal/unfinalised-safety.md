# Safety before an upgrade is finalised

**Problem.** Three fixes began only in format 11, and an operator may stay in format 10 for weeks, to be able to roll back. Each had a story that failed in format 10.

**The wrong guess** was that a new message needs a new format. A rollback needs only that nothing new is *stored*. Each handshake already agrees on the newest format that both programs know, but the logic was never told.
It now is, and sends new evidence to a peer that [knows](../core/protocol/src/peer/connections.rs) it. The simulator's earlier release is the same program, so its transport checks that no such message reaches one.

| Loss | Rule in format 10 | Cost |
|---|---|---|
| [Old disks serve until a probe's turn](bugs/old-disk-serves-until-probe.md) | Restarted voters [ask](cursor-inquiries.md) every leader of the new release. An older leader counts as out of reach, and the probes still cover it. | Both inquiries and probes run. |
| [A late recovery supersedes a working one](two-branches.md) | The id has counted recoveries in either format, so a replica refuses a sibling in either. It tells only a peer that can decode the refusal. | An older program's id has an arbitrary count. If such a node recovers a shard for the second time, about one id in 32 passes for a sibling, and the shard needs another recovery. |
| [A suspended former primary acknowledges a one-sided retype](bugs/suspended-former-primary-acknowledges-retype.md) | The reply waits until its row is trimmed in the retype's own term. No successor can then have sent the move. | A retype of over 256 bytes, or the retry of a write to a link with an inverse, waits for a heartbeat tick and one more commit. It gets `UNKNOWN` if the term ends first, so a handover waits for it, as a stopping leader's does. We had forgotten that, and two seeds showed `UNKNOWN` with no fault. |

The third rule replaces the holder's clock, and the time at which each entry was appended. A successor still waits 5 s in format 10, for a predecessor of the earlier release.

## Options that were not built

| Option | Why not |
|---|---|
| Finalise as soon as every node has the release | It ends the chance of a rollback. |
| Let `liana recover` refuse a second recovery | The second operator is cut off from the first. To demand every leader [had already failed](two-branches.md#siblings). |
| Keep the bare move in the destination's memory | A restart or a failover forgets it. |
| Give no move up in format 10 | One lost link would block the outbox until the finalisation. |
| Refuse only if the holder knows that it has been deposed | A suspended primary does not know. |

## What is left

A leader that still runs the earlier release has that release's bugs: it answers no inquiry, follows any later history, and trusts its clock. No rule on another node can change what it answers.
So [no node connects to that release any more](bugs/old-release-loses-writes-in-upgrade.md), and the rules above are gone with format 10.
