# On slow disks, writes and elections waited for more syncs than they need

**It is fixed** for syncs of up to 2.2 s, or 1.1 s if a write needs two shards. [Slower disks](#what-remains) are a known issue. This first part is about every format, and [the second](#one-sync-for-a-commit) about format 12.

**How it showed.** Once [every voter synced twice](last-second-lost-silently.md), every write ended in `UNKNOWN` when syncs took 1.4 s. With syncs of 0.7 s a failover could take over 5 s.
`failover_on_slow_disks_is_late.py` shows both.

**Cause and fix.** The table counts the syncs that follow one another, in the worst case. A commit's own two are that of the log and that of the synced position.

| Wait | Before | Now | Why it could go |
|---|---|---|---|
| A write, for the log's sync in progress and for its own two | 3 | 3 | |
| A write, for a background thread that synced both files of the position | 2 | 0 | Commits sync the files in turn, and even an idle store syncs every few seconds. The thread is gone. |
| A pre-vote, and its answer, for the lost primary's last entries | 3 | 0 | A pre-vote promises nothing. |
| A vote, for the log's sync in progress and for its own | 2 | 2 | |
| A vote, for the position | 1 | 0 | See below. |
| The first writes of a term, for the answer to its first append | 3 | 0 | raft-rs probes a peer with one append at a time. The primary now [sends further entries behind that probe](../../core/consensus/src/raft/progress.rs). |

Two timeouts of the follower did not allow for the syncs that remain.

- It stopped sending writes to a new primary that had not committed within 1.5 s. They then left late, and ended in `UNKNOWN`. It now sends them for 4.2 s, if its source is alive.
- A write timed out after 4.2 s, so that a read behind it has time for a miss. That is exactly three syncs of 1.4 s. A write [now has 4.5 s](../../core/follower/src/job/write_deadline.rs) unless a command is waiting for it.

**Why a vote needs only one sync.** The position's sync makes sure that damage to an acknowledged write is noticed. No entry of a term is committed until a majority has acknowledged one, and the position that each of them
syncs for that covers its vote too. Before then, a power cut and damage to the end of the log may take a vote away unnoticed. If that happens to a minority, [the rules for restarted voters](../recovering-voters.md) hold as for an old disk.
If it happens to all who voted, the term may be used again, which harms only a replica that has entries from its first use. A voter with such an entry has the term too, and the next election needs its vote, because the others have restarted.
A learner has no vote, so it gets no entry until the primary's position covers the term.

**Tests.** The stories in `serial_syncs.rs`, in which the position's sync never ends. Each failed with its rule removed. The simulator's syncs now have both steps in three seeds of four.
The process test `the_log_is_synced_again_while_the_synced_position_is_and_no_write_is_acknowledged_meanwhile` covers the overlap of the two syncs, and failed without it.
The script held in three runs of three: the last write to fail was sent 4.0 to 4.3 s after the loss.

**Cost.** A new primary may send its first entries twice. A learner gets its first entries one sync later. If a new primary is cut off before its first commit, its followers' writes get `UNKNOWN` in place of `UNAVAILABLE` until it steps down.
`UNKNOWN` comes 0.3 s later.

**Review.** The story `a_term_that_a_power_cut_takes_from_its_voters_unnoticed_is_safe_to_use_again` takes the votes from one voter or both, while a write is on its way. The term is won twice, and nothing is lost or forks. Without the rule
for learners it ends in a false loss. In an idle server, the older file of the position caught up within two seconds. The arithmetic is right for one commit, but **it had overlooked writes that need two**: a link whose inverse is on another shard, and a block of two shards.
Those take up to 6 S. They took 3.6 s with syncs of 0.6 s, and ended in `UNKNOWN` from 0.8 s (`inverses_fail_when_syncs_take_a_second.py`). The second commit cannot begin sooner, since a shard may deliver only what it has committed.

**Further review.** The story of a new primary's writes fails without the longer route. No story here covered the route's need for a live source. `a_write_is_not_sent_to_a_new_primary_that_has_fallen_silent` now does, and fails without it.

## One sync for a commit

**How it showed.** The check of the promises, and the reviews above, left four scripts that failed: `writes_fail_when_syncs_take_two_seconds.py`, `inverses_fail_when_syncs_take_a_second.py`,
`writes_fail_as_disks_become_slow.py` and, in 5 of 26 runs, `failover_on_slow_disks_is_late.py`. In the third, a follower holds writes while its stream stands still for the first slow commit, and they then need their own three syncs.

**Cause.** The position was synced after the log. To sync both at once, the position's file must hold the writes themselves. Otherwise the same bytes, a position ahead of the log, can follow a harmless power cut or the loss of an acknowledged write.

**Fix.** After a sync of 0.5 s or more, [the next one](../../server/node/src/leader/sync_threads.rs) saves the position at the same time, with [a copy of the log's unsynced end](../../server/node/src/disk/log_tail.rs). Nothing is acknowledged until both are durable, as before.

| After a power cut | The next start |
|---|---|
| The log has the batches | Needs no copy |
| Only the copy has them | Appends them, in the staging folder of an ordinary repair |
| Neither has them | Goes by the other file's position. Unless both were damaged, they were never acknowledged. |
| The log ends before the copy begins | Reports a loss |

A copy begins with the last batch that was already durable, and continues only a log that ends with one of its batches, byte for byte. Sequence numbers would not do, since a rollback uses them again.

**Tests.** `a_slow_disk_saves_the_synced_position_during_the_logs_sync_and_restores_the_log_from_it`, which fails without the fix, and the five in `disk::rocks::tests::log_tail`. The four scripts are unchanged, and held in 4, 4, 12 and 20 runs of as many.
In the failovers, the last write to fail was sent 4.0 to 4.5 s after the loss. We never traced the extra sync of the late ones.
`liana-disk-trials power --trials 60` passed with the threshold lowered to 3 ms and each sync of the log delayed by 25 ms. Its 246 cuts on ext4 left 44 logs that needed the copy, and raised no false alarm.

**Cost.** A slow disk writes each batch once more, and each position's file can grow to 4 MiB. A log that needs the copy cannot be opened on a disk that takes no writes. Quick disks work as before.

## What remains

With syncs of S seconds, a commit takes between S and 2 S, and a write may take 4.5 s.

| Case | Worst wait | Fails from |
|---|---|---|
| A write to one shard | 2 S | S = 2.25 |
| A link or a block on two shards | 4 S | S = 1.12 |
| A write that is held during the first slow commit, from 1.5 s on | 4 S − 1.5 s | S = 1.5 |
| A failover, which may take 5 s | 1.7 s + 2 S | S = 1.65 |

**The first is within a tenth of what any design can do** on a disk that serves one sync at a time. Some write's sync must begin, or that write is never answered. Let another arrive just afterwards. That sync does not cover it, and the next can begin only S later.
So it waits for nearly 2 S, and from S = 2.5 it cannot be answered in five seconds. On a disk that overlaps syncs the bound is S = 5, but RocksDB runs one sync of its log at a time.

The other three follow from the protocol. A shard may deliver only what it has committed, or the other side could keep half of a write that is lost. To send writes through a stream that stands still would turn `UNAVAILABLE` into `UNKNOWN` whenever a primary is really lost.
A vote must be durable before it counts.

A commit still takes up to 3 S when there is no copy: in format 11, if about 4 MiB were written during one sync, and after an ingestion.

**A flush costs more, and that limit is not physical.** It begins a new file of the log. `strace` showed five syncs in a row: the flush syncs the old file and the folder while the log's sync waits, that then syncs the new file and the folder, and the position follows.
With 20 writers of 50 KB objects, writes failed around each flush from S = 0.8, as they did at S = 1 before this change. `writes_fail_at_each_flush_on_slow_disks.py` shows it. To overlap the first four would take syncs behind RocksDB's back, which we did not try.
