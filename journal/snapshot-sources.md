# The nearest replica sends a snapshot

## The problem

Only a shard's primary sent snapshots. With five regions, each region is home to a fifth of the shards. So most of a new leader's data crossed the world, even when another copy was next to it. Also, any broken connection made the
shard's transfer start again, and the sender read the snapshot's chunks on the thread that answers misses.

## The options

| Option | Verdict |
|---|---|
| The receiver asks a replica of its choice | The receiver does not know which replicas are current, or how far back the primary's log reaches. |
| **The primary tells a replica to send the snapshot** | Chosen ([the code](../core/consensus/src/replication/snapshot_orders.rs)). The primary knows both of those things. When the primary is itself the best sender, it gives itself the same request, so there is only one code path. |

## Keeping it safe, and resuming a transfer

The receiver acknowledges the snapshot's index to the primary, which counts that acknowledgment towards commits. So the snapshot must be a prefix of that primary's log, and a sender that has since followed a later primary must not send one. The rule is that
the sender's last applied entry must carry the term and the nonce that the primary's request names.

A transfer belongs to its sender, and outlives the term in which it began. The sender keeps its consistent view of the storage engine for ten minutes after the last request, and resumes at the first chunk that was not acknowledged. The transfer starts again if
either end restarts, or if the primary's log no longer reaches back to the position of that view.

**Our first version was wrong.** It measured how long the receiver had been silent from the time of the oldest chunk in flight. In a one-way network partition, the connection came up and went down for ever, each time with no chunk in flight. So the sender never timed out, and the
primary never took over the transfer. A story found this. Now only an acknowledgment ends the period of silence.

## Results, before snapshots were written as table files

At that time, the receiver wrote chunks through the write-ahead log and the memtable. [Table files](ingesting-snapshots.md) have since replaced that path, and the figures below are from before them.

`SNAPSHOT_RATE=... make measure-rebuild` rebuilds a leader with 437 MiB from two others, while the cluster serves 5,000 renders a second for 25 s. The time includes the node's start. Each row is one run, on a shared machine with a load average of 65 to 110. We made
no run without a rebuild to compare with.

| `--snapshot-rate` | Time to rebuild | Renders on time | Renders on time in the worst second |
|---|---|---|---|
| 32 MiB a second, the default of that time | 11.6 s, or 40 MB/s | 99.8% | 96% |
| 200 MB a second | 6.6 s, or 70 MB/s | 97.9% | 85% |

So we missed the target of 200 MB/s, and left the default low.
