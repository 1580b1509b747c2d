# Handovers that refuse no write

## The problem

Three known issues had one cause: a shard took no write from the start of a handover until everyone had heard of the new primary. With a round trip of R, that held a write up for 3.5 R, and a stopping leader first waited up to a second for its outbox.
A block with links can meet a handover in each of three shards, and the controller makes handovers by itself.

| Time | Before | Now |
|---|---|---|
| 0 | The log closes. | The log closes. The primary names its successor to every member, and tells it to campaign. |
| 0.5 R | | The successor campaigns. The members send it commands, which it queues. |
| R | The log is committed, and the successor is told to campaign. | |
| 1.5 R | It campaigns. | It is elected, and appends what it has queued. |
| 2.5 R | It is elected. | |
| 3.5 R | Other regions' writes reach it. | |

## The design

- **[The successor's name](../core/consensus/src/election/expected_primary.rs) is only a hint for routing.** Followers are told of it as of any new primary, so their rules of order are unchanged. Only the elected primary of a command's term appends it.
  If the handover is given up, another voter wins, or 2.5 s pass, the queued commands are refused, and the followers send them again. The message goes only to peers that know format 12, and needs no finalising.
- **The order to campaign follows the last entry** without waiting for its acknowledgment. Raft's rules for votes are unchanged, so a successor that lacks an entry can only lose. Entries that are still being synced commit only in the next term, so a near successor, or a slow disk, still waits for the log.
- **The log closes on a tick,** in the same step that tells the successor, and no longer up to 100 ms before.
- **A stopping leader hands over like any other,** and [stays to answer](bugs/stopping-leader-fails-distant-blocks.md).
- **A successor [leaves relayed writes to its predecessor](bugs/relayed-write-expires-in-handover.md).**

To let the successor inherit the pending replies was not built. The predecessor already answers them, and the time went into the election.

## What it gained

In the simulator, three regions' followers took turns to send 750 blocks of three links, one every 20 ms. These are the blocks that failed, in one run each. None failed at 80 or 200 ms, before or after.

| Event | 350 ms, before | Now | 500 ms, before | With the first three rules | Now |
|---|---|---|---|---|---|
| A leader stops, with one copy in each region. | 10 | 0 | 49 | 33 | 1 |
| The same, with two copies | 0 | 0 | 8 | 0 | 0 |
| Every home moves. | 0 | 0 | 21 | 1 | 0 |
| A leader is removed. | 0 | 0 | 8 | 0 | 0 |

Before, the stopping leader was left running. In the later runs it was killed as soon as it was ready.

**A wrong guess.** The former primary at first forwarded deliveries to its successor, as any replica does. Their sender's later batches went directly, came first and were ignored, and the outbox then waited 1.2 s to send them again. It now refuses those deliveries.

## The cost

A write that has been sent to a successor which then dies ends in `UNKNOWN`, where it used to wait at its follower. That is what the death of a primary costs anyway.
