# On slow disks, writes and elections waited for more syncs than they need

**It is fixed** in every format, for syncs of up to 1.4 s, or 0.7 s if a write needs two shards. With slower disks writes still fail, which is a known issue. So are [two cases](#when-the-disks-become-slow) at 1.4 s.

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

## What remains

With syncs of S seconds, a write takes between 2 S and 3 S and its round trips, and there is a new primary after 1.7 s and between S and 2 S. So writes can fail from S = 1.5, and a failover is late from S = 1.65.
`writes_fail_when_syncs_take_two_seconds.py` shows it. From S = 2.5 no write can be answered in five seconds.

| Option that we did not build | Why not |
|---|---|
| Sync the log and the position at once | After a power cut, a position that is ahead of the log could mean a torn write or a lost one. One must be ignored, and the other refused. |
| Begin a sync of the log while another is in progress | RocksDB does not allow it, and both would write the log's last page, so a real disk would still take them in turn. |
| Copy the end of the log into the position's file, and sync both at once | It would save one sync, but every write would be stored twice, and a start would have to mend the log from the copy. |

**Review.** The story `a_term_that_a_power_cut_takes_from_its_voters_unnoticed_is_safe_to_use_again` takes the votes from one voter or both, while a write is on its way. The term is won twice, and nothing is lost or forks. Without the rule
for learners it ends in a false loss. In an idle server, the older file of the position caught up within two seconds. The arithmetic is right for one commit, but **it had overlooked writes that need two**: a link whose inverse is on another shard, and a block of two shards.
Those take up to 6 S. They took 3.6 s with syncs of 0.6 s, and ended in `UNKNOWN` from 0.8 s (`inverses_fail_when_syncs_take_a_second.py`). The second commit cannot begin sooner, since a shard may deliver only what it has committed.

**Further review.** The story of a new primary's writes fails without the longer route. No story here covered the route's need for a live source. `a_write_is_not_sent_to_a_new_primary_that_has_fallen_silent` now does, and fails without it.

## When the disks become slow

`failover_on_slow_disks_is_late.py` sometimes loses its first write to `UNKNOWN`. We blamed the busy machine, but every sync of those runs took 1.40 to 1.42 s. A store's first compaction and the write's own read were not the cause either.

A follower sends no write through a stream that has not advanced for 1.5 s. An idle primary notices a slow disk at its next test of it, up to 1.2 s later, and then proposes an entry. Its stream stands still until that has committed, 4.2 to 5.4 s after the disks became slow.
A write that is held until then still needs its three syncs. The script writes after 5 s, so it depends on when that test fell.

`writes_fail_as_disks_become_slow.py` showed it in four runs of five, two of them at d155d02d. It is a known issue. To send such writes at once would turn `UNAVAILABLE` into `UNKNOWN` whenever a primary is really lost.

## A late failover

In 5 of 26 failovers with syncs of 1.4 s, the last write to fail was sent 5.3 to 5.5 s after the loss. In most others it was about 4 s, which is one sync less. One of the five was at d155d02d.
The machine was busy, but in the two late runs whose logs we read, the syncs took at most 1.41 s. We have not found what waits for the extra one. The script is unchanged, and is now an expected failure.
