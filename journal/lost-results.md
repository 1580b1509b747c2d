# Telling a lost result from a slow one

**The problem.** With `survive = "node"`, a block that was in flight when a leader died got no answer for 4.5 s, and then `UNKNOWN`, although puts worked again after 2 s.
A client that sends one block at a time saw 4.92 and 5.41 s between two acknowledgments, against the 5 s of promise 6.

**The cause.** A row of an outbox is delivered until it is confirmed, but its *result* is sent once, from the memory of the primary that applied it. That is a part's receipt, or the version of an inverse write.
It dies with that primary, or with the leader that forwards it. The next delivery only confirms the row, so the coordinator waited for a receipt that nobody had.

Two first guesses were wrong.

- *That only `survive = "node"` has it.* With `region`, the replicas in the client's region collect the same results and hide the loss. If the leader that dies is one of them, the block waits just as long.
- *That only blocks have it.* A link gave up on its version after 1.2 s in which its channel confirmed nothing. On a busy channel that never happens, so the link waited out its deadline too. One client at a time cannot show this.

## The options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| A timeout from the row's confirmation | A receipt may rightly wait for a third shard, as in that shard's own failover or handover. Each such block would end in `UNKNOWN`, where it now succeeds. |
| The follower gives up when a shard of the block changes its primary | It misses a forwarder or a courier that dies, and it cannot tell a handover, which loses nothing. |
| Watches for `survive = "node"` too | They cost every replica work for every write, and have the hole above. |
| Every replica keeps recent results, and the next primary sends them | The client would get its real reply. But that costs memory and work on all replicas for every block, and a retry with `ONCE` gets the same reply. |
| **[Ask the destination](../core/leader/src/outbox/overdue.rs)** | It costs one insertion and one removal in a set for each part, and nothing more until a result is 1.2 s old. |

The question is an empty delivery, and the answer an outcome that already existed, so it needs no new format. A primary of the previous release does not answer, and the write then waits as it used to.
The answer is a floor: no result up to this row is left to send. A primary that has just had the shard handed over says nothing, since its predecessor still sends what it owes.
The asker waits 0.3 s more, because a result that goes round by a courier can be overtaken. In an overload every result is overdue, so a worker asks at most 256 questions in a tick.

## Results

With 120 clients that send blocks, three regions 80 ms apart, and `survive = "node"`, each of six failovers had 2 to 16 blocks that took over 4 s. Now none of six has any.

This is the longest time between two acknowledgments, in seconds, over 18 clients that each send puts, links or blocks one at a time. Each cell is one run on three cores of a busy machine, and the new build had no link-time optimization.

| A leader | Before | After |
|---|---|---|
| Is killed | 2.04 | 2.05 |
| Is killed, and returns empty | 5.41 | 2.09 |
| Is paused | 4.92 | 3.02 |
| Is isolated | 2.90 | 3.40 |
| Cannot reach the clients' region | 3.06 | 3.08 |
| Cannot be reached from there | 3.92 | 4.12, by a put |

So few clients meet a lost result only by chance, which is why the first row did not change. The last row is the time that a one-way cut takes to be noticed, and this change does not touch it.

**Tests.** The stories in `lost_results.rs`, with three planted defects: not to ask, to answer for a pending receipt, and to answer for a predecessor's. `blocks.rs` has a test of processes.
