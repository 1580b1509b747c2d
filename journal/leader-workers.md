# Scaling a leader across cores

## The problem

For all of a leader's shards, one thread ran Raft, applied writes, kept the cache and the streams, and held the sockets. `--threads` added only reader threads. So a leader with 32 cores did about as much as a leader with two, and a stall in RocksDB stopped its heartbeats too.

## The design

Every promise about order concerns one shard, and shards interact only through inverse writes, which were already messages. So a node now runs several complete instances of the old logic, called *workers*, and each has some of the shards
([the module's description](../core/leader/src/workers/mod.rs)). The logic for Raft, fills and streams did not change. The real choice was which thread holds the sockets. We built the first option below, and rejected the others on paper.

| Option | Verdict |
|---|---|
| **One network thread holds the connections, and passes batches to and from the workers** | Chosen. The protocol is unchanged, and nodes may have different numbers of workers. It costs two more wake-ups for each batch, so if there is only one worker, it runs on the network thread. With eight workers, that thread took 5% to 6% of the leader's CPU. |
| A connection for each worker | No thread is in the middle. But peers must know which worker has each shard, and the numbers of connections and packets are multiplied by the number of workers. |
| Workers write to the shared sockets, under a lock | It saves one wake-up. But each iteration of each worker sends its own packet, and packets are the main cost. |
| One set of replicas, with a lock for each shard | The simulator could not run the interleavings, and the cache and the streams would need locks of their own. |

Five things turned out to be shared between the workers, and each needed a decision.

- **The saved cluster config** was one row. A slow worker could have overwritten a later config with an earlier one, and that row is what stops a deleted replica from starting again and voting. Each worker now has its own row, and a node that starts takes the latest.
- **The storage engine's report of a rollback** was deleted by the worker that read it, so the second worker would not have seen it. Workers now open in order, and the last one deletes the report.
- **A worker's output may be for a connection that has since been replaced.** The output carries the number of the connection for which it was written, and is dropped if that connection is gone.
- **An operator's commands** must change all workers or none. A thread that locks every worker between iterations was much simpler than two rounds of messages. That thread also makes the status reports, so the network thread never waits for a worker.
- **The assignment of shards to workers.** Our first thought was `shard % workers`, which is wrong. Placement assigns shards to regions and leaders round-robin too, so a node with every eighth shard would use one worker of eight. Instead, the shards that a node actually holds are assigned round-robin.

The simulator gives each start of a leader a random assignment to at most four workers. Workers skip iterations, and their output is delayed, though only by a few iterations. When we took out the check on output for replaced connections, 2,000 seeds still passed, so only a unit test guards that check.

## When RocksDB stalls

A worker used to write a small batch directly, and to block when eight large batches were queued. Reads of the store waited behind that queue too. Now a direct write gives up if RocksDB would delay it. A worker whose queue has backed up skips its replicas' work, and
a get looks in the queued batches first ([the write queue](../server/node/src/disk/write_queue/mod.rs)). Scans of long lists still wait for the queue. So do the few reads that a worker makes itself, if they are scans.

## Measurements on a busy machine

We ran `RUNS=1 make measure-leader-cores` once, on a machine of 32 cores with a load average of 275. The leader could get only 2 to 2.5 of its eight cores, so the rates say little. The CPU for each command shows whether the workers contend with each other, and they do not.

| | One worker | Eight workers | Ratio | µs of the leader's CPU for each |
|---|---|---|---|---|
| Misses a second | 61,900 | 126,000 | 2.0 | 14.9 and 15.6 |
| Writes a second | 16,600 | 59,200 | 3.6 | 43 and 42 |

That run therefore did not show the target of 5 times. In one earlier run that happened to get seven cores, with the store on tmpfs, eight workers answered 355,000 misses a second, and took 261,000 writes with RocksDB's `unordered_write`.

We used to hold one lock around all writes to RocksDB, and its concurrent inserts were off. We removed both limits. We also tried `unordered_write` and `enable_pipelined_write`, but the noise was larger than any difference. So we kept the default, which gives up no guarantee.

### On an idle machine

The script had sent all traffic through the relay of `liana dev`, and it now starts real nodes. We then ran `RUNS=1 make measure-leader-cores` three times on an idle machine of 32 cores, at 891dd78 with the changes of 903803d and 938aa0b. The ratios in bold miss the target.

| | One core | Eight | Ratios | Cores used, of eight |
|---|---|---|---|---|
| Misses a second | 162,600; 158,000; 143,800 | 860,900; 875,500; 755,500 | 5.29, 5.54, 5.25 | 7.1 |
| Writes a second | 61,200; 62,600; 53,000 | 287,600; 305,300; 270,900 | **4.70, 4.88**, 5.11 | 5.9 to 6.1 |

We had expected the one network thread to be the limit. But it was only 34% to 45% busy, and no thread was over 60%. A miss takes 1.3 times as much CPU on eight cores as on one, and a write also takes 1.3 times as much. With writes, two cores stay idle while 8,192 writes are in flight and each takes 28 ms. We did not find out whether the writes wait
for the shared sync or for RocksDB's write groups.

## What is left

- The assignment is fixed until a restart, and each worker has an equal share of the cache. One hot shard is still limited to one core.
- If a worker is stuck in a read of its own, 4 MiB of input piles up for it, and then the node stops reading its sockets.
- Some limits apply to each worker, and so grow with the number of workers: the Bloom filters of hot lists, and the reads that may be queued.
- **Idle shards** still had a cost, since each committed an empty entry three times a second to show its followers and replicas that they were current. We found two wastes. The step that flushes replicas' pending work walked every waiting replica, although it had time for only a hundred, and every tick flushed every replica. Fixing
  both took an idle leader with 4,096 shards from 1.4 times the CPU of 6fd6d29 to 0.85 times, in one side-by-side run each on an overloaded machine.
  The profile was then flat. To do much better needed one heartbeat for each pair of nodes, which changes how a replica proves that it is current. We [built that later](idle-shards.md).
