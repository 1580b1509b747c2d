# One budget for the log's entries

**The problem.** [A returning leader outgrew its memory](bugs/returning-leader-exhausts-memory.md), because entries could gather in four places, each with a limit for one shard or with none.

| Where | Now |
|---|---|
| Saved and not applied | A worker's logs share one budget, which counts each entry's data and its place in the queue. An entry that does not fit is dropped once it is synced, and read again when its turn comes. A start follows the same rule. |
| Committed and waiting to be applied | That queue is now an index into the log. |
| Received and not saved | As much again. Beyond that, a replica takes an append without its entries, and the primary sends them again. |
| Read for a peer and not sent | They are read in the flush that sends them, while the connection has less than 8 MiB waiting. Where over 32 shards share a peer's window, their appends shrink. |

**The options.** Only the last was built.

| Option | Why not, or why |
|---|---|
| Only withhold acknowledgments sooner | Each shard still has one append in flight, which is 290 MiB with 1,024 shards. And a store that is already in the crash loop would stay in it. |
| Let 32 shards catch up at a time | It bounds one sender, but a leader has a sender in every other leader. |
| Drop the oldest entries from memory | Those are the next to be applied. |
| **Hold the first entries that fit, and read the rest later** | While all fit, nothing is read and nothing changes. |

**What needed care.**

- An uncommitted entry may stay for ever, and would starve the shards that could go on. So new entries get only half of the budget, and reading ahead a quarter. The rest is for committed entries, which always leave.
- raft-rs panics if it cannot read committed entries, and reads them all before an election. It needs only their types, so it gets those that are not in memory without their data. It gets none of those for a peer.
- Under steady load the log always ends with uncommitted entries. If only committed ones were read back, a replica that had once overflowed would read every later entry from the disk.

**What is not in the budget.** The index of terms and sizes has 40 bytes for each unapplied entry. A replica that has no room acknowledges no committed entry that it does not hold, which keeps that to about one append for each shard.
