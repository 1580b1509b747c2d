# A snapshot comes from the nearest copy

**Problem.** Only the primary sent snapshots. A region is home to a fifth of the shards, so most of a new leader's data crossed the world, even
with another copy next to it. Any broken connection started the shard again, and the chunks were read on the thread that answers misses.

| Option | Verdict |
|---|---|
| The receiver asks a replica of its choice | It does not know which replicas are current, or how far back the primary's log reaches. |
| **The primary orders a replica to send** | Chosen ([snapshot_orders.rs](../core/store/src/replica/snapshot_orders.rs)). It knows both. The primary itself takes the same order, so there is one path. |

The receiver acknowledges the snapshot's index to the primary, which counts that towards commits. So the snapshot must be a prefix of that
primary's log, and a source that has followed a later primary must not send one. The rule is that the source's last applied entry carries the
term and the nonce of the order.

A transfer belongs to the source, and not to a term. It keeps its view of the engine for ten minutes without an order, and resumes at the first chunk
that was not acknowledged. It starts again if either end restarts, or if the primary's log no longer reaches back to the view.

**A wrong first version** measured the receiver's silence from the oldest chunk in flight. With a one-way cut the link came up and went down for
ever, each time with no chunk in flight, and the primary never took over. A story found it. Now only an acknowledgment ends the wait.

## At first, without table files

Chunks went through the write-ahead log and the memtable. [Table files](ingesting-snapshots.md) have replaced that since, and these are the figures from before.

`SNAPSHOT_RATE=... make measure-rebuild` rebuilds a leader of 437 MiB from two others, beside 5,000 renders a second for 25 s. The time includes the node's
start. Each row is one run, on a shared machine with a load average of 65 to 110, and there was no run without a rebuild to compare with.

| `--snapshot-rate` | Rebuilt in | Renders on time | In the worst second |
|---|---|---|---|
| 32 MiB, the default | 11.6 s, or 40 MB/s | 99.8% | 96% |
| 200 MB | 6.6 s, or 70 MB/s | 97.9% | 85% |

So the aim of 200 MB/s was missed, and the default stayed low.
