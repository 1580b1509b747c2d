# The log is kept for whoever lacks it

**Problem.** Each replica kept its last 20,000 entries or 32 MiB, whatever its peers had. That was too little for a leader that
rebooted, which then needed a snapshot of every busy shard. And it was too much for a healthy group: every entry lived long enough to be
flushed to a table and compacted, though nobody would read it.

| Option | Verdict |
|---|---|
| Always keep an hour, or a tenth of the disk | The plan at first. Every entry would be written at least three times, and a tenth of each disk would always be taken. Not built. |
| Only the primary keeps what a peer lacks | The peer may return after a failover, or may have been the primary. |
| **Every replica keeps what any member lacks, up to limits of age and size** | Chosen ([retention.rs](../core/store/src/replica/retention.rs)). It costs one number in each append. |

So the long log and the [low write volume](write-volume.md) do not pull against each other while all members are up. While one is away, the log
is flushed and compacted as it always was. The price is paid by a disk that comes back *older* than what it had acknowledged. It finds only a
tail of 128 KiB for each shard, and needs a snapshot beyond that.

The node's limit of size is divided among a worker's shards by max-min fairness, so one hot shard can use what the others leave. Age is measured
on the shard's own clock, which is in its state, so it survives restarts and ignores wrong wall clocks.

## Three things had relied on a short log

- **The outline** had 16 bytes in memory for each entry, and a start read the whole log to build it. Applied entries are now merged into a few
  hundred [spans](../core/store/src/replica/outline.rs), which are saved with the log's header. A start reads at most about 1,024 applied entries
  or 4 MiB of each log. A gap further back is found when it is read.
- **The returning replica** holds unapplied entries in memory, and saves them faster than it applies them. It now withholds its acknowledgments
  while more than eight full appends of committed entries wait. Only committed entries count, so the wait always ends.
- **A replica that has diverged** must leave its log alone. The first version truncated it, and the simulator's checker lost track of the fork.

`USERS=24000 make measure-rebuild` stops one leader of three for a whole load of 219 MiB. It caught up from the log in 16 s, with no snapshot.
That is one run, on a shared machine with a load average over 120. A story keeps a leader away for ten minutes, and restarts both of the others.

## What was left

- The primary reads the old entries on its worker's thread, and a read seeks in every table of the log.
- A peer is sent 9 MiB in each round trip, so at 300 ms it does not catch up while one leader's writes exceed 30 MB/s.
- After the peer is back, the dead entries stay on disk until later writes bring on a compaction of the log.
