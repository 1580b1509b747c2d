# The change feed

## The problem

Liana has no secondary indexes, so a team keeps a search index beside it, and had nothing but dual writes to fill that index. We wanted each shard's changes as a Redis
stream, with the same ids at every follower, kept for a day. It is on by default, so it had to cost the main job next to nothing.

## Where the entries go

| Option | Result |
|---|---|
| Keep the Raft log for longer, and read the feed from it | Not built. [The log holds commands](applying-writes.md), and not their effects. An entry does not say what a merge produced, or whether a delete found anything. |
| Rows in the Raft log's column family | Not built. They would stay out of the graph's compactions. But that family is uncompressed and tuned for rows that die young, so its compactions would rewrite the whole feed to drop old log entries. Snapshots carry only the graph's family. |
| A column family of its own | **Kept**, [at the second attempt](#a-column-family-of-its-own) ([feed.rs](../core/state/src/feed.rs)). We first avoided it, because snapshots, ingestion, and [the repair of damaged tables](damaged-tables.md) all have to learn of a third family. |
| Rows of the state machine, beside the graph | Built first. Crash recovery, snapshots, the scrub and quarantine covered the feed with no new code. |

All the changes of a log entry share one row, and trimming is one range deletion for each sixteenth of the retention. The primary's retention travels in each log entry. A setting
in the cluster config would not have done, because replicas adopt a new config at different points of their logs.

## What it cost beside the graph

These figures are from alternating runs on an idle machine. In the main job, a render costs the same, within 1%.
On a graph four times the memory, it cost 4% more on average at a fixed rate, and two searches for the highest rate came out 4% and 15% lower. Those runs are few and noisy.

A bulk load pays. We expected about half as many bytes again, since each write is saved once more, and the write-ahead log and the flushes do grow by 40% and 60%. But on a
graph of 900 MiB, compactions wrote 5,600 to 5,900 MiB where they had written 1,800 to 2,200. Our explanation, which we have not tested, is that the write buffers fill sooner, and that each
compaction of level 0 rewrites the feed's rows in the next level along with the graph's. In all, the load wrote 1.9 times the bytes, took 30% more of the leader's CPU, and was about 8% slower. A load of 3 GB on one worker was 20% slower.

## A column family of its own

The feed's keys keep their copy's prefix, and sort after the graph's. So a snapshot is still one sorted stream, and the receiver only starts a new table where the feed begins. Damage is
confined by the same key ranges, and the full compaction visits the new family in slices too. The one surprise was in salvage: RocksDB's repair tool creates only the families that have tables, so a store
with tables of the feed and none of the log would have numbered them wrongly. Salvage now adds a table for the log.

We ran `make measure-load` with `USERS=100000 LEADER_MEMORY=160MiB` in one region, once for each layout. The machine was busy, so only the bytes can be compared. They are in MiB.

| Layout | Write-ahead log | Flushes | Compactions | For each byte of the graph |
|---|---|---|---|---|
| No feed | 2,408 | 1,578 | 2,243 | 6.8 |
| Beside the graph | 3,374 | 2,530 | 5,623 | 12.6 |
| Own family, leveled compaction | 3,374 | 2,496 | 4,292 | 11.1 |
| Own family, universal compaction | 3,372 | 2,530 | 4,085 | 10.9 |

We had hoped that the feed's tables would only be moved and dropped. But each flush holds rows of every shard, so the tables overlap, and the feed's 930 MiB were compacted twice. Keys that begin with the time
would avoid that, but a copy would no longer be one range of keys, and a consumer would step over other shards' rows. Even with no compaction, the load would write 8.8 bytes for each byte, since the feed holds all the data again.

To see the steady state with trimming, we shrank the feed's buffers and tables, and kept 6 MiB for each of 64 shards. The feed then added this much compaction for each of its bytes:

| Compaction | Bytes | |
|---|---|---|
| Leveled | 4.4 | **Kept.** Its jobs are small, and the disk holds little more than the retention. |
| Leveled, with tables cut at each shard's boundary | 4.5 | No gain. |
| Universal | 2.6 | By its design it may hold three times the retention, and a fourth copy while it merges all of it in one job. The retention is meant to bound the disk. |

[The benchmarks](../docs/benchmarks.md#what-the-change-feed-costs) have the cost to renders. On a busy machine we could not reproduce the 4% with either layout, so we cannot claim to have removed it.
What the new layout shows is fewer bytes written, no write stalls where the old one had seven, and tables of the graph that are half the size.

## Waiting for a change

An `XREAD` may name 256 shards, which lie on many leaders and in all of a follower's cache partitions. To wait at the leaders would have needed 256 registrations for each
command, and their cancellation when the first one fires. Instead, one partition takes the whole command and asks each source for a page, which a leader answers at once. The follower's
ordinary streams already say when a shard has advanced, so the partition asks again on its next tick. That adds up to 100 ms, and a leader keeps nothing for a consumer. In one run of
`liana verify` with three regions on a busy machine, changes reached the consumers at most 0.11 s after their acknowledgment.

## What failed

- **One greedy consumer made cache misses late.** The first version bounded only the number of waiting commands. A connection that pipelined `XREAD ... 0` raised the 99th percentile
  of another client's misses from 1.7 ms to 280 ms, even if it never read its replies. Now a connection has at most 64 such commands unanswered, their pages shrink as their number grows, and a
  worker sends at most 40 MiB a second. The same test, on a busy machine, gave 5 ms. With objects of 1 MB, the slowest miss still took about 100 ms.
- **The simulator's first check of promptness was wrong.** It judged a nil reply by the time of its arrival, but that reply may have queued behind an earlier blocked command. The check now
  uses the end of the command's own wait.

## Recoveries

No surviving copy can tell whether a recovery has lost changes that a consumer has already handled. So every recovery empties the feed, and every earlier position gets `TRIMMED`.

We first did that by starting the new history above every version that a survivor had seen. Two stories in [feed.rs](../testing/sim/tests/stories/feed.rs) showed how a consumer could still skip changes:

1. A fast clock gave the lost changes versions that no survivor had seen. The consumer's position was then in the new history's future.
2. The surviving copy's versions were ahead of the clock too, and so rose by one. The new history then gave out the very ids that had been lost, and the consumer skipped 17 changes.

| Option | Result |
|---|---|
| Put the history in an entry's id | Not possible, since the contract fixes both numbers. |
| Always start far above the clock | Not built. No distance is certain to be enough, and versions that are ahead of the clock slow the tokens that cover many shards. |
| Skip 2³² versions if they are already ahead of the clock | **Kept**, for the second case. |
| A recovered shard accepts only a position at a change, or just before one | **Kept**, for the first case ([feed.rs](../core/state/src/read/feed.rs)). A position far above a current replica's watermark is refused once [a barrier](../core/follower/src/feed/barrier.rs) has shown that the replica is not just behind. |

A lost position still passes if a new change has its version or the next, to the microsecond, before the consumer asks again. For a shard with 100 changes a second, that is about one such consumer in 5,000.
