# The deterministic simulator

## The problem

The worst bugs in a system like Liana need a crash, a network partition and a slow disk within the same few milliseconds. A real cluster gives us a few dozen faults in five minutes, and it never gives the same run twice.

So `liana-sim` runs the production code (`Leader`, `Follower`, `View` and `Session`) on one thread, in virtual time. Its clients send real RESP, and the connections between its nodes carry the real bytes, which can be cut off at any point. From one seed it
draws a cluster, its traffic and its faults.

```sh
liana-sim --seeds 0..2000          # what make test runs
liana-sim --seeds 398 --trace      # every message, command and fault of one seed
make planted-defects               # shows that the simulator's checks can fail
```

## How the simulator knows the right answer

| Option | Verdict |
|---|---|
| Infer it from the clients' replies | That is what [`liana verify`](history-checker.md) does. The simulator can see everything, so it has no need to infer. |
| Take it from the changes that the leaders publish | Not tried, since the store would then be checked against its own output. |
| Run the committed log through a naive model | Chosen. |

The first replica to apply a log entry fixes what that entry is, and every other replica must agree after each of its event-loop iterations. So a lost write is caught as soon as two logs differ, whether or not any client reads it. We call this sequence of entries the shard's *true history*.

The model keeps every state that every item has had, in plain sorted vectors. It computes the inverse writes itself, and it never forgets a `ONCE` key. No two writes of a run are alike, which is how the model knows which client's write an entry holds. The price of this design is that the model must number
versions exactly as the store does.

Each read must return exactly the model's state at the version that the read reports. That version must also be no older than is required by the read's token, by what its connection has seen, by `FRESH` or `MAXAGE`, and by convergence (promise 4).

## What a seed does

A seed runs one or two scenarios, and heals all faults after each. Five seconds later, every follower must answer for every item, with nothing more than a second old. Then each shard's primary must return to its home region, and no command may fail. At the end, the simulator reads back every disk.
There are two kinds of scenario:

- **A failover.** One node or one region is killed, paused, or partitioned in one direction or in both. Every follower outside it must write to every shard within 5 s, and reads without options must be answered everywhere. Half of the time, a second such fault follows while
  the primaries are returning to their home regions.
- **Random faults** that overlap. Any command may fail, but no answer may be wrong or late. Each such scenario draws only a few kinds of fault, so that each combination of kinds is tested thoroughly.

A quarter of the seeds then [reconfigure the cluster](reconfiguration.md). A quarter end with [a network partition that follows random faults](partition-after-a-fault.md), during which new connections must be answered.

Minutes of virtual time cost nothing to simulate if every machine is paused for them. The simulator uses such pauses to make `ONCE` keys grow old.

## Faults at random times were not enough

The planted defects showed where the simulator was weak. With faults at random times, 2,000 seeds never caught a primary that counts an acknowledgment from an old disk, because that takes four faults in the right order. So we made that whole sequence one kind of fault, and
seed 35 then caught the defect. The same sequence also found [a real bug](bugs-found.md) at once. In addition, a third of the faults now wait for a delicate moment, such as when a node has just won an election, finished recovering or installed a snapshot.

Another planted defect sends a refused write again after a later write to the same item. It was first caught only at seed 1398. We tried making the traffic surge at the moment of each fault, and that did not help: the next 2,000 seeds missed the defect. A story catches it instead, just as stories catch
[the races during a move](reconfiguration.md).

## Planted defects were patches, and became fail points

At first each planted defect was a patch file in `testing/sim/defects`. We chose patches over switches so that no build of the real tree could contain a defect. A patch could also be tried on real processes, with a command such as `git apply --unidiff-zero testing/sim/defects/late-fill.patch`.

But the patches broke at every rename, and each needed a build of its own. So each defect is now a fail point (`fail::fail_point!`) in the code that it breaks. Fail points are compiled only with the simulator's `planted-defects` feature, so the server still never contains one. One build now holds all of the
defects, and the environment variable `LIANA_PLANTED_DEFECT` turns one on. [planted-defects.txt](../testing/sim/planted-defects.txt) describes each.

## Results of the long runs

We first ran `liana-sim --seeds A..B` five times, on 100,000 new seeds each time. Each run had exactly two failures, and only one of those ten was a wrong state. Some 80,000 more seeds, on changing commits, found two more failures. [All are fixed](bugs-found.md). The runs after those were:

| Seeds | Commit | Simulated hours | Items read | Writes | Faults | Failures |
|---|---|---|---|---|---|---|
| 700000..800000 | 9948146 | 754 | 129 million | 31 million | 986,301 | none |
| 800000..900000 | f538193 | 731 | 130 million | 31 million | 984,939 | none |
| 900000..1000000 | 408d902 | 730 | 130 million | 31 million | 983,345 | none |
| 1000000..1100000 | 252659d | 731 | 130 million | 31 million | 986,966 | none |
| 1100000..1200000 | b6c9abe | 732 | 130 million | 31 million | 988,537 | one, [since fixed](bugs-found.md#a-reads-deadline-counted-from-the-arrival-of-the-commands-ahead-of-it) |
| 1200000..1300000 | just before fbf6bea, with its fix | 731 | 130 million | 31 million | 983,983 | none |
| 1300000..1400000 | just before 92b6a00, with its fix | 731 | 131 million | 31 million | 988,223 | none |
| 1400000..1500000 | 68acfec | 732 | 130 million | 31 million | 986,266 | none |
| 1500000..1600000 | 8076fe8 | 733 | 131 million | 31 million | 987,582 | none |
| 1600000..1700000 | 27cdbdd | 730 | 131 million | 31 million | 984,009 | two, [both fixed](bugs-found.md#a-partitioned-region-refused-a-miss-that-its-replica-could-answer) |
| 1700000..1800000 | ca0e284 | 730 | 131 million | 31 million | 983,781 | one, [fixed](bugs-found.md#the-wait-for-a-near-replica-started-again-after-an-election) |
| 1800000..1900000 | 5ed8bf1 | 730 | 131 million | 31 million | 983,277 | none |

The simulated hours leave out the time in which every machine is paused, which is three times as long. The next two runs of 100,000 seeds had one failure each, and
[both are fixed](bugs-found.md#a-write-was-refused-while-the-shard-of-its-inverse-changed-its-source). The four runs that were finished after them had none. Then came these:

| Seeds | Commit | Simulated hours | Items read | Writes | Faults | Failures |
|---|---|---|---|---|---|---|
| 2800000..2900000 | 7256b64 | 732 | 131 million | 31 million | 987,576 | none |
| 2900000..3000000 | 93e05b6 | 730 | 130 million | 31 million | 984,156 | one, [fixed](bugs-found.md#reopening-a-stalled-stream-restarted-the-wait-before-asking-far-replicas) |
| 3000000..3100000 | 5e8d6cf | 732 | 131 million | 31 million | 989,446 | none |
| 3100000..3200000 | c605ef4 | 885 | 166 million | 36 million | 1,177,417 | two, both errors in the new scenario, which required answers from a region whose last leader had been removed |
| 3200000..3300000 | 300281e | 883 | 164 million | 36 million | 1,182,543 | one, [fixed](partition-after-a-fault.md#5-the-follower-searched-twice-for-a-better-replica) |
| 3300000..3400000 | 53c1cd9 | 881 | 164 million | 36 million | 1,178,439 | none |
| 3400000..3500000 | 430e1e8, in two parts | 883 | 167 million | 36 million | 1,182,226 | none |

The next batches ran while many parts of the server were changing, so each is on a newer commit. A seed gives a different run before and after 18070d6, which changed how ids are placed on shards.

| Seeds | Commit | Failures |
|---|---|---|
| 9000000..9060000 | 2d1aa9d | none |
| 9100000..9103000 | the first version of [hedging misses to a second copy](second-copy.md) | none |
| 9200000..9240000 | just before 0dbf83d | one, [fixed](bugs-found.md#a-diverted-miss-was-never-sent-to-its-source) |
| 9900000..9906000, with two copies in all clusters of up to three regions | 7b82fe4 | none |
| 9300000..9306000 | 891dd78 | none |
| From 9400000, stopped after about 15,000 | 94cec70 | none |
| 9310000..9312000 | just before 403e90d | none |
| 9500000..9520000 | 403e90d | none |
| 9600000..9650000 and 9700000..9710000 | f6891a9 | none |
| 9710000..9720000 and 9800000..9850000 | 5ca3c78 | one. In seed 9836572, a replica of an idle shard never learned that its last entry was committed. Commit 7649e85 had fixed that meanwhile. |
| 9860000..9870000 | b74cea0 | none |
| 10000000..10050000 | d667eb4 | none |
| 11000000..11100000 | 4657adf | none |
| 12000000..12100000 | ed2add3 | none |
| 14000000..14100000 | 5106d91 | none |

## What the simulator does not test

- Sockets, threads, RocksDB and the node's event loop are imitated, so their real code does not run.
- The nodes' monotonic clocks never drift.
- The limits on queues are too high to be reached, except that connections between nodes can be made to congest at a few bytes.
- Link types are defined only at the start of a run.
