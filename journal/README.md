# The journal

Each entry is one decision: the problem, what was tried, and why one way was chosen. Wrong guesses are left in, and
figures and settings are those of the time; [the documents](../README.md#documents) describe the present. The *contract* is
[the promises](../docs/promises.md) and [the protocol](../docs/protocol.md), and an *aim* is a target that we were set.

## How the promises are kept

- [The core logic is state machines that do no I/O](state-machines-without-io.md): why leaders and followers are state machines in an event loop, and not async tasks.
- [A restarted voter does not count until it has caught up](recovering-voters.md): how a node whose disk may be old is kept from breaking Raft.
- [Elections on slow disks](slow-syncs.md): keeping a slow fsync from ending an election, and keeping two candidates from splitting the vote.
- [Telling a shard that lost its data from a new one](histories.md): why each shard has a history, how a damaged replica is repaired, and how a lost shard is recovered.
- [Telling a torn write from a lost one](synced-position.md): recording how far the write-ahead log was synced, without a second fsync.
- [Repairing a bad block in a RocksDB table that many shards share](damaged-tables.md): patching the table, and why shards do not get files of their own.
- [`FRESH` reads go through the log](fresh-reads.md): why they commit a barrier, and use neither a lease nor a read-index.
- [Keeping a pipeline's writes in order](order-of-writes.md): one route for each item, when to give up on a write, and how soon writes resume after a failover.
- [The first design for choosing a follower's source](choosing-a-source.md): judging staleness without comparing clocks. Superseded.
- [When a follower is behind: serve stale data, refuse, or wait](serving-stale-data.md): where promises 4, 7 and 8 conflict. Superseded.
- [Refused reads in a network partition that follows another fault](partition-after-a-fault.md): five causes of refusing a read that could have been answered. Superseded.
- [A single rule for choosing a follower's source](source-selection-rule.md): what replaced the three entries above, and how the two designs compare.
- [Limiting the bytes that are sent to a replica that is catching up](catching-up.md): Raft limits messages and not bytes, so a returning replica stalled the healthy leaders.
- [Keeping the Raft log for as long as a member lacks it](log-retention.md): up to an hour while a leader is away, and almost nothing otherwise.
- [The nearest replica sends a snapshot](snapshot-sources.md): the primary chooses the sender, and a broken connection does not restart the transfer.
- [Writing a received snapshot directly to table files](ingesting-snapshots.md): twice the rate, and why each ingested table leaves a gap in the write-ahead log on purpose.
- [Adding, removing and replacing nodes while the cluster serves](reconfiguration.md): joint consensus with restarted voters, and what a move costs the renders.
- [TLS, passwords and limits on clients](security.md): securing the ports without slowing a cache hit, and what TLS costs.

## What makes it fast

- [One encoding for the store, the wire and both caches](one-encoding.md): most fills are one lookup.
- [The cost of a hit](hit-path.md): fetching many entries from memory at once.
- [A follower on many cores](follower-partitions.md): partitions whose readers never wait, and replays that fit a link.
- [What a read of the store costs](store-reads.md): most of a get was finding its index.
- [Reading a graph that is far larger than memory](disk-reads.md): batches of direct reads beneath RocksDB.
- [One memory budget for each node](memory-budget.md): most of the excess was the allocator's.
- [A graph ten times the memory](big-graph.md): 30 GB for half an hour, and indexes that outgrew their share.
- [What to evict](eviction.md): why an entry's size matters more than its age.
- [What a write costs](commit-path.md): three windows, one thread and one disk.
- [What limits a bulk load](loading.md): replies in order, Bloom filters at level 0, and a window that gathered on the slowest shard.
- [How often a byte is written](write-volume.md): what saved a sixth, and why half needs another design.
- [Applying writes without waiting for the disk](applying-writes.md): prefetching rows, against replicating effects.
- [Inverse links with thousands of shards](outbox.md): an outbox with no state for idle pairs, and an aim that was missed.
- [Idle shards share their heartbeats](idle-shards.md): three steps with no entry, and how many shards a new cluster gets.
- [Long runs of deleted links, and of taken ids](tombstones-and-taken-ids.md): tombstones after a purge, and `OBJ.ADD` after an import.
- [Resting between turns](pacing.md): batching on threads that are not saturated.
- [The leader sets the pace](packet-pacing.md): why a small leader was as busy at half the load, and what fewer packets cost.
- [Batching by load](batching-by-load.md): what replaced those two, and the two waits that still pay.
- [What waking a thread costs](waking-threads.md): the pool of readers, spaced turns, huge pages, and a wrong guess about level 0.
- [Wake-ups, and a lone write](single-write-latency.md): turns on the thread that has the work, a padded log, and why PostgreSQL is still ahead.
- [A leader on many cores](leader-workers.md): workers that share only the engine, and what happens when it stalls.
- [Hits that do not wait for misses](tickets.md): replies in any order, and what clients need not do.
- [Which changes a follower hears](fan-out.md): routing, filters, subscriptions, who owns a slot, and why many followers cost packets.
- [Speaking Redis Cluster](redis-cluster.md): slots from tables, who is working, five stock clients, and what they cost.
- [What a stock cluster client costs](stock-client-cost.md): a profile on an idle machine, and three attempts that were not kept.
- [One post that everyone reads and likes](celebrity-posts.md): merged changes, and a filter of who liked it.
- [When to shed](overload.md): telling a burst from a flood, and refusing whole pages.
- [Why the overload trial kept only 7%](overload-trial.md): the queue was in the load generators, which now have their own cores and send as the Rust client does.
- [Fair shares for connections](fair-shares.md): a short window at each leader, and shedding for whoever causes the wait.
- [Changes under a flood of reads](changes-under-a-flood.md): why misses starved the log, and two wrong guesses.
- [Hedged reads in the clients](hedging.md): stalls on one machine, asking a second follower, and never going back.
- [A second copy for slow misses](second-copy.md): hedging, diverting, and leaving a leader that stays slow.
- [On time through faults](on-time-through-faults.md): it is the return that costs, and not the loss.

## How we know

- [The deterministic simulator](simulator.md): running the real logic in virtual time, planting defects in it, and the results of the long runs.
- [Simulating disk damage and data loss](simulated-damage.md): how to check a cluster that has lost data, and the bugs that this found.
- [Trials of file damage and power cuts on real processes](damage-trials.md): a checker that knows no file format, what it found, and why the earlier tests missed so much.
- [Model checking our changes to Raft](model-checking.md): a model of one shard, the bugs that it found, and what fails without each rule.
- [`liana verify`: checking the promises from the clients' side](history-checker.md): how it checks every read, and the planted defects that it caught and missed.
- [An audit from outside](audit.md): each promise attacked with no allowance, and the limits that remain.
- [Bugs that were found, with their causes and fixes](bugs-found.md): what found each bug, and the failures for which we changed a test.
- [A cluster on one machine](local-cluster.md): where `liana dev` gets its delays and cuts.
- [Real machines](real-machines.md): why 100 nodes carried less than 25, and what power cuts and wrong clocks found.
- [What a feed render is](benchmark-workload.md): the benchmark's graph and traffic.
- [Giving Redis and PostgreSQL their best chance](benchmark-baselines.md): how the comparison is kept fair.

## Using it and running it

- [What an operator sees of a lost shard](bootstrap-and-recover.md): `liana bootstrap`, `liana recover`, and why the newest copy is not the best.
- [The Python and TypeScript clients](app-clients.md): connections, retries, and followers that are cut off.
- [The Rust client](rust-client.md): two connections to each follower.
- [HTTP is one more client](http-as-a-client.md): a second door with no rules of its own.
- [Importing through the front door](import.md): ordinary writes, and no bulk path.
- [Four defects at the edges](four-small-defects.md): `MULTI`, imports with clashing ids, the file limit, and Ctrl-C.
- [Copying and checking a cluster that keeps changing](backup-and-check.md): one place in the log, on every replica.
- [Watching without slowing a hit](sampled-metrics.md): latencies and hot items, from samples.
- [An auditor with no excuses](auditor.md): comparing a cache with its source, with no race.
