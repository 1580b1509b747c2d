# A move between distant regions refused some blocks

**Status: fixed.** [A later design](../handovers.md) has removed the limits below.

**How it showed.** In [the check of the promises](../../testing/promises/PROMISES.md), profile `far`, seed 988679, a block and the write behind it got `UNAVAILABLE` after 2.3 s, while homes moved and nothing had failed.
In `move_between_distant_regions_refuses_blocks.py`, with round trips of 350 ms, about 1% of the blocks failed during the moves, and none before them.
At earlier commits, the simulator's seeds 27 and 229 failed alike, with a write that had already waited for a block.

**Cause.** A block with links needs six round trips, and is [not sent](../../core/follower/src/writes/queue.rs) without time for them all. At 350 ms that leaves it 1.8 s to wait, and a handover could pause its shard for 2.4 s.
One second of that was a wait that could not end. The primary refused new writes until it had no undecided command and no outbox row, but went on taking other shards' deliveries, so a busy shard always had some.

**Fix.** [A handover](../../core/consensus/src/election/handover.rs) now closes the log to every command, and to empty entries. It waits only until the commands in the log are applied, which takes the round trip in which the successor gets them anyway.
The former primary answers its writes afterwards, as it always did once the second was up, and the successor [passes it the results](successor-takes-results.md) that it needs.
No rule of order or safety has changed. A refused delivery or barrier is sent again, as it was during the rest of a handover.

**Test.** The story `no_block_fails_while_busy_shards_move_between_distant_regions` fails without the fix. The script held in three runs of three, with 9,534 blocks.
In the simulator, none of about 7,000 blocks failed at each of 280, 330, 350, 370 and 400 ms, against 28 at 350 ms before. At 150 ms, the slowest block during the replacement of a leader took under 2 s, against 3 s.

**Cost.** Deliveries and `FRESH` reads pause for up to a tick longer than before, or for up to a second longer if the primary's disk is slow. Writes pause for up to a second less.

**Limits.** A handover still pauses writes for about three and a half round trips, and a block may meet one in each of its shards.
Two kinds of handover still wait for their outboxes, for up to a second:

- [Before format 10](old-format-move-fails-distant-blocks.md), the successor may be of a release that passes no results back.
- [A stopping leader](stopping-leader-fails-distant-blocks.md) has little time left in which to answer. In the simulator at 350 ms, the short handover cut its refusals from 112 to 16 of 3,504 blocks, but raised `UNKNOWN` from 136 to 186. A restart counts as the loss of a node.

| Attempt | Result |
|---|---|
| Not waiting for the outbox, but still taking deliveries | As many blocks failed, since the log never came to rest. |
| Sending a block at once although another of its shards has no route | As many were refused, and a real failure of that shard would end in `UNKNOWN` in place of a refusal. |
| Not waiting for the log either | It was no faster, and a primary that applies late could miss its writes' results. |

**Review.** In 80 simulated handovers under blocks, with three and five voters, the successor lost power, was paused or was cut off, or the primary lost power or got a slow disk. Writes always resumed within 2.5 s, and no `FRESH` or `MAXAGE` read was stale.
Leaders were replaced under blocks at 150 and 350 ms, with each kind of `survive`, and no reply was lost with a deleted replica. But [blocks can still run out of time](move-fails-very-distant-blocks.md).
By reading, [the wait before a move's data is given up](former-primary-acknowledges-superseded-retype.md) starts with the successor's first entry, which is after the former primary accepted its last write, so it covers these replies too.
