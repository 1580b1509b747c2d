# One slow leader made a follower shed the misses and writes of all

**Found by** a review of the design. [A run on starved hosts](../starved-hosts.md) had shown reads and writes refused beside an idle leader.

**How it showed.** One of two leaders had a slow disk and too many misses. The follower refused 55% of the other leader's misses, and as many of its writes.

**Cause.** A thread had one set of thresholds, which followed the mean wait of all leaders. A connection's backlog at one leader likewise shed all of its commands.

**Fix.** [Each leader has its own thresholds](../bottlenecks.md). The same run refuses nothing of the other leader's.

**Test.** `a_flooded_leader_keeps_busy_with_short_waits_and_costs_the_other_leader_nothing`, `a_connections_backlog_at_one_leader_sheds_only_its_own_misses_there`, and `limits/slow_leader_sheds_other_leaders_misses.py`.

**Cost.** A partition takes a lock in each iteration that has answers from a leader. During an overload, each miss and write looks up its shard's source.

**What is left.** A command is shed whole, so a `READ` that misses at both leaders is refused. A slow miss at any local leader still narrows [the node's window of writes](../../core/follower/src/shared/write_window.rs), to no fewer than 2,048 writes, and 256 KiB for each shard.
