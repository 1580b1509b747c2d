# A leader on many cores

**Problem.** One thread ran Raft, applied writes, kept the cache and the streams, and held the sockets for all of a leader's
shards. `--threads` added only readers. So a leader of 32 cores did about what one of two cores did, and a stall of RocksDB
stopped its heartbeats too.

## The design

Every promise about order concerns one shard, and shards meet only in inverse writes, which were already messages. So a node now
runs several whole copies of the old logic, called *workers*, each over some of the shards
([the essay](../core/leader/src/workers/mod.rs)). The logic for Raft, fills and streams did not change. The real choice was who
holds the sockets. We built the first of these, and rejected the others on paper.

| Option | Verdict |
|---|---|
| **One thread holds the links, and passes batches to and from the workers** | Chosen. The protocol is unchanged, and nodes may have different numbers of workers. It costs two more wake-ups for each batch, so a lone worker runs on that thread. With eight workers it took 5% to 6% of the leader's CPU. |
| A connection for each worker | No thread is in the middle. But peers must know each other's assignment, and connections and packets multiply by the number of workers. |
| Workers write to the shared sockets, under a lock | It saves one wake-up, but sends a packet for each worker's turn, and packets are what costs. |
| One set of replicas, with a lock for each shard | The simulator could not run the interleavings, and the cache and the streams would need locks of their own. |

Five things were shared by accident, and each needed a decision.

- **The saved shape** was one row. A slow worker could have overwritten a later shape with an earlier one, and that row is what stops
  a deleted replica from starting again and voting. Each worker now has its own row, and a start takes the latest.
- **The engine's report of a rollback** was deleted by the store that read it, so the second worker would not have seen it. Workers open
  in order, and the last one deletes it.
- **Bytes for a link that has been replaced.** They carry the number of the link for which they were written, and are dropped.
- **An operator's orders** must change all workers or none. A thread that locks every worker between turns was much simpler than two
  rounds of messages. It also makes the reports, so the network thread never waits for a worker.
- **The assignment.** `shard % workers` was the first thought, and is wrong: placement deals shards round regions and leaders in the
  same way, so a node with every eighth shard would use one worker of eight. The shards that a node holds are dealt round instead.

The simulator gives each start of a leader a random assignment to at most four workers. Workers miss turns, and their output is late.
They are late by only a few turns, though. With the check on old links' bytes taken out, 2,000 seeds still passed, so only a unit test guards it.

## When RocksDB stalls

A worker used to write a small batch on the spot, and to wait when eight large ones were queued. Reads of the store waited behind the
queue too. Now a write on the spot gives up if RocksDB would delay it, a worker whose queue has backed up skips its replicas' work, and
a get looks in the waiting batches first ([write_queue.rs](../server/node/src/disk/write_queue/mod.rs)). Scans of long lists still wait
for the queue. So do the few reads that a worker makes itself, if they are scans.

## Measured

`RUNS=1 make measure-leader-cores`, once, on a machine of 32 cores with a load average of 275. The leader could get only 2 to 2.5 of its
eight cores, so the rates say little. The CPU for each command shows whether the workers get in each other's way, and they do not.

| | One worker | Eight workers | Ratio | µs of the leader's CPU for each |
|---|---|---|---|---|
| Misses a second | 61,900 | 126,000 | 2.0 | 14.9 and 15.6 |
| Writes a second | 16,600 | 59,200 | 3.6 | 43 and 42 |

The aim of 5 times has therefore not been shown. In one earlier run that happened to get seven cores, with the store on tmpfs, eight workers
answered 355,000 misses a second, and took 261,000 writes with RocksDB's `unordered_write`.

RocksDB had one lock round all writes, and its concurrent inserts were off. Both are gone. We also tried `unordered_write` and
`enable_pipelined_write`, but the noise was larger than any difference, so we kept the default, which gives up no guarantee.

### On an idle machine

The script had sent all traffic through the relay of `liana dev`, and now starts real nodes. `RUNS=1 make measure-leader-cores` then ran three times on an idle
machine of 32 cores, at 891dd78 with the changes of 903803d and 938aa0b:

| | One core | Eight | Ratios | Cores used, of eight |
|---|---|---|---|---|
| Misses a second | 162,600; 158,000; 143,800 | 860,900; 875,500; 755,500 | 5.29, 5.54, 5.25 | 7.1 |
| Writes a second | 61,200; 62,600; 53,000 | 287,600; 305,300; 270,900 | **4.70, 4.88**, 5.11 | 5.9 to 6.1 |

We had expected the one network thread to be the limit. It was 34% to 45% busy, and no thread was over 60%. A miss takes 1.3 times the CPU on eight
cores that it takes on one, and a write 1.3 times. With writes, two cores stay idle while 8,192 writes are in flight and each takes 28 ms. Whether they wait
for the shared sync or for RocksDB's write groups was not found out.

## What is left

- The assignment is fixed until a restart, and each worker has an equal share of the cache. One hot shard still has one core.
- A worker that is stuck in a read of its own lets 4 MiB of input pile up, and then the node stops reading its sockets.
- Some limits are for each worker, and so grow with their number: the Bloom filters of hot lists, and the reads that may be queued.
- **Idle shards** still cost. Each commits an empty entry three times a second, which is how followers and replicas know that they are
  current. A flush used to walk every waiting replica although it had time for a hundred, and every tick flushed every replica. Fixing
  both took an idle leader with 4,096 shards from 1.4 times the CPU of 6fd6d29 to 0.85 times, in one side-by-side run each on an overloaded machine.
  The profile is now flat. Doing much better means one heartbeat for each pair of nodes, which changes how currency is proved. That was [built later](idle-shards.md).
