# The change feed

## The problem

Liana has no secondary indexes, so a team keeps a search index beside it, and had nothing but dual writes to fill that index. We wanted each shard's changes as a Redis
stream, with the same ids at every follower, kept for a day. It is on by default, so it had to cost the main job next to nothing.

## Where the entries go

| Option | Result |
|---|---|
| Keep the Raft log for longer, and read the feed from it | Not built. [The log holds commands](applying-writes.md), and not their effects. An entry does not say what a merge produced, or whether a delete found anything. |
| Rows in the Raft log's column family | Not built. They would stay out of the graph's compactions. But that family is uncompressed and tuned for rows that die young, so its compactions would rewrite the whole feed to drop old log entries. Snapshots carry only the graph's family. |
| A column family of its own | Not built. It should write the fewest bytes. But snapshots, ingestion, and [the repair of damaged tables](damaged-tables.md) would all have to learn of a third family, with its own write buffers. |
| Rows of the state machine, beside the graph | **Kept** ([feed.rs](../core/store/src/state/feed.rs)). Crash recovery, snapshots, the scrub and quarantine cover the feed with no new code. |

All the changes of a log entry share one row, and trimming is one range deletion for each sixteenth of the retention. The primary's retention travels in each log entry. A setting
in the cluster config would not have done, because replicas adopt a new config at different points of their logs.

## What it costs

[The figures](../docs/benchmarks.md#what-the-change-feed-costs) are from alternating runs on an idle machine. In the main job, a render costs the same, within 1%.
On a graph four times the memory, it cost 4% more on average at a fixed rate, and two searches for the highest rate came out 4% and 15% lower. Those runs are few and noisy.

A bulk load pays. We expected about half as many bytes again, since each write is saved once more, and the write-ahead log and the flushes do grow by 40% and 60%. But on a
graph of 900 MiB, compactions wrote 5,600 to 5,900 MiB where they had written 1,800 to 2,200. Our explanation, which we have not tested, is that the write buffers fill sooner, and that each
compaction of level 0 rewrites the feed's rows in the next level along with the graph's. In all, the load wrote 1.9 times the bytes, took 30% more of the leader's CPU, and was about 8% slower. A load of 3 GB on one worker was 20% slower.
A column family of its own is the next thing to try. Until then, a first import can run with `--feed-size 0`.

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
