# Keeping the Raft log for as long as a member lacks it

## The problem

Each replica kept its last 20,000 log entries or 32 MiB, regardless of what its peers had. That was too little for a leader that rebooted, which then needed a snapshot of every busy shard. It was also too much for a
healthy group, in which every entry lived long enough to be flushed to a table and compacted, although nobody would ever read it.

## The options

| Option | Verdict |
|---|---|
| Always keep an hour of the log, or a tenth of the disk | This was our first plan. Every entry would be written at least three times, and a tenth of each disk would always be taken. Not built. |
| Only the primary keeps what a peer lacks | Not enough. The peer may return after a failover, or the absent peer may itself have been the primary. |
| **Every replica keeps what any member lacks, up to limits of age and size** | Chosen ([retention.rs](../core/consensus/src/replication/retention.rs)). It costs one number in each append, which says how far every member has acknowledged the log. |

With this choice, a long log does not conflict with a [low write volume](write-volume.md) while all members are up, because the log is then short. While a member is away, the log is flushed and compacted as it always was.
The one case that gets worse is a disk that comes back *older* than what it had acknowledged. The other replicas have kept only a tail of 128 KiB for each shard, and beyond that the replica needs a snapshot.

The node's limit of size is divided among a worker's shards by max-min fairness, so one hot shard can use what the others leave. Age is measured on the shard's own clock, which is part of the shard's replicated state. So it survives restarts, and wrong wall
clocks do not affect it.

## Three mechanisms had relied on a short log

- **The log's index in memory** took 16 bytes for each entry, and a node read the whole log at each start to build it. Applied entries are now merged into a few hundred [spans](../core/log/src/spans.rs), each of which describes a run of entries, and the spans
  are saved with the log's header. At a start, a node reads at most about 1,024 applied entries or 4 MiB of each log. A gap further back in the log is found only when that part is read.
- **The replica that is catching up** holds its unapplied entries in memory, and it can save entries faster than it applies them. It now withholds its acknowledgments while more than eight full appends of committed entries are waiting to be applied. Only
  committed entries count, so the wait always ends.
- **A replica that has diverged** from its group must leave its log as it is. The first version truncated that log, and the simulator's checker then lost track of the fork.

## Results

`USERS=24000 make measure-rebuild` stops one leader of three for the whole of a load of 219 MiB. The leader caught up from the log in 16 s, with no snapshot. That is one run, on a shared machine with a load average over 120. A story keeps a leader away
for ten minutes, and restarts both of the other leaders meanwhile.

## What was left

- The primary reads the old entries on its worker's thread, and each read seeks in every table of the log.
- A peer is sent 9 MiB in each round trip. So with a round trip of 300 ms, it does not catch up while one leader's writes exceed 30 MB/s. [The window now grows](bugs/distant-replica-never-catches-up.md).
- After the peer has caught up, the deleted entries stay on disk until later writes cause a compaction of the log.
