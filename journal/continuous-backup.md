# Restoring any moment, with every block whole

## The problem

Replication copies a mistake to every region within a second. In a trial, an operator undid a purge by restoring a full backup and replaying the change feed with a script. That tore
17 of 747 blocks, because a block's parts reach their shards at different times, and the feed did not say which changes belong together. Every backup was a full one, to a local folder.

## What the feed must say

A write's CPU on every replica is part of the main job, so the question was how little a plain write can carry. The options that lost were judged on paper.

| Option | Verdict |
|---|---|
| An origin on every change, and on every outbox row | Not built. It adds about 14 bytes to each side of each link, in the feed, the outbox and the log. |
| Take [a cut](blocks.md) every second, and restore only to cuts | Not built. No time between two cuts has both every acknowledged write and no later one. |
| Join the source's and the destination's feeds by outbox numbers | Not built. Nothing more is sent, but a restore and an undo would have to join all shards. |
| The entry's index and time once in each row, and an origin only on a block's part and a purge's delete | **Chosen.** A backup saves only the side that orders a link, so an inverse needs no origin. A row grows by about 6 bytes, and a plain change by none. |

**Effects are not enough.** A part that arrives late is made on top of writes that a restore must leave out. Its delete may find nothing and leave no entry, its increment's result includes theirs, and so on for
an update, `NX`, `KEEP` and a retype. So a delivered write of those kinds is also recorded as an operation, and is made again by the code that already does so for a cut. Before the moment, only effects are used.

**Times are a hybrid logical clock.** With plain wall clocks, a shard whose clock is 2 ms behind dates an increment before the block's increment that it has added to, and a restore between the two shows a part of
that block. Versions would not do, since they leap ahead at a recovery and stay there. The clock's lead is capped at ten seconds, so that one wild clock cannot misdate other shards for good.

**Marks must not show.** A purge of an absent object, or a late delete that finds nothing, needs a row with no change. Our first version gave such a row a version of its own. The simulator's model, which computes every
version, refused that at once, and it was right: it made versions depend on the feed's retention. The row now takes a key above the last change, and is trimmed as a segment apart.

## Which times are covered

A time is covered once every block that was decided by then has been made everywhere, and saved. `SHARD.SETTLE` waits for a shard's outbox and returns its time, and the next round's pages then have all that was
delivered. That costs each shard one log entry every two seconds. Idle shards commit only every 20 seconds, so waiting for their own entries would have missed the contract's ten.

With several processes, each could settle every shard, which multiplies that cost. Instead each reads the others' latest headers before its round. The order then comes through the store, and needs no clock.

A continuous backup's full backup leaves the cut's late blocks out. We first meant to reuse an ordinary backup, and skip those parts in the replay. But such a backup makes a late write straight after the view, while the shard made
it after other writes. A late retype that really found nothing would have stayed in the restore for good.

## Two writers

| Option | Verdict |
|---|---|
| A lease in the place | Not built. It rests on clocks, and a paused writer outlives it. |
| Unique names, and a reader that stitches overlapping files | Not built. The reader could not tell a missing file from one that never existed. |
| Consecutive numbers, each created only if it is free, each naming the checksum of the last | **Chosen.** The loser of a race does what it does after any failure, which is to start again from the newest file. It needs conditional writes, so the command tests the store for them. |

## Undo's conditions

`IFVERSION 0` and `IFLINK` miss an add that has been deleted again, and a tombstone for every delete would cost every cluster. The repair of links already had a *watch*, which any write ends. Undo sets one, reads
the feed up to the present, and writes only if the watch still stands. That is two commits for each item, and nothing for a cluster that is not undoing.

## What the tests have shown

[The test of moments](../cli/tests/processes/backup_moments.rs) passed at its first run, so we broke the replay in three ways to see whether it can fail. Dating a part by the entry that makes it, and using a late
write's effects, both failed it. Ignoring unfinished purges did not, because a short purge's deletes are all in the next segments, and are dated by the purge. A test that holds a purge back now covers that.

- A backup stalled for good when its region was cut off, since a client stays with its region. It now turns to the next address after two failures.
- `--verify` named times as covered that a restore refused, because the restore tried only the newest full backup.
- Marks count towards `--feed-size`, which bounds the disk. The simulator's bound on the feed's size lacked them, and about one seed in ninety failed. Not counting them would have left the disk without a bound, so the model was changed.

## What is left

- A restore rewrites the full backup as gzipped JSON, and the loader parses that again on one thread. We expect that to be why it is [slower than a bulk load](../docs/benchmarks.md#continuous-backup), and have not profiled it.
- A full backup is not paced, and renders suffered from it on a saturated machine.
- What the trailer costs a write's CPU has not been measured. Its size is from the encoding.
- Times once also decided what had expired, and which links a purge would delete. [They no longer do](restores-without-clocks.md).
- The first process takes every full backup alone, and reads the cluster twice for it.

## An expired object's links after a restore

They often outlive the object by about 10 s. By reading, a `PurgeDelete` names the version of the last inverse write from the link's shard, and after a load there has been none.
So it is declined, and sent again after `PURGE_RESEND`. No promise bounds the time that a purge's deletes take.
