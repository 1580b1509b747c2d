# The simulator

**Problem.** The worst bugs here need a crash, a cut and a slow disk within the same few milliseconds. A real cluster
gives a few dozen faults in five minutes, and never the same run twice.

`liana-sim` runs the production `Leader`, `Follower`, `View` and `Session` on one thread, in virtual time. Clients send
real RESP, and links carry the real bytes, cut at any point. A seed draws a cluster, its traffic and its faults.

```sh
liana-sim --seeds 0..2000          # what make test runs
liana-sim --seeds 398 --trace      # every message, command and fault of one seed
make planted-defects                       # shows that it can fail
```

## Where the truth comes from

| Option | Verdict |
|---|---|
| Infer it from the clients' replies | That is `liana verify`. Here everything can be seen, so there is no need to guess. |
| Take the changes that leaders publish | Not tried: the store would be its own judge. |
| Run the committed log through a naive model | Chosen. |

The first replica to apply an entry fixes it, and every other must agree after each of its turns. So a lost write is
caught when the logs part, whether or not anybody reads it. The model keeps every state of every item, in plain sorted
vectors, with mirror inverse writes of its own and `ONCE` keys that it never forgets. No two writes of a run are alike, which is
how it knows whose write a log holds. The price is that it must number versions as the store does.

Each read must be exactly the state at the version that it reports, and no older than what its token, its connection,
`FRESH`, `MAXAGE` or convergence demands.

## What a seed does

One or two trials, each followed by a heal. Five seconds later every follower must answer for every item, with nothing
more than a second old; then leadership must go home, and no command may fail. At the end every disk is read back.

- **A single loss**, of a node or a region: killed, paused, or cut off one way or both. Every other follower must write
  to every shard within 5 s, and plain reads must be answered everywhere. Half the time a second loss follows while
  leadership is on its way home.
- **A storm** of overlapping faults, in which anything may fail but nothing may be wrong or late. Each storm draws only a
  few kinds, so that each mix gets a fair trial.

A quarter of the seeds then change the cluster's shape. A quarter end with [a cut that follows a storm](partition-after-a-fault.md), in which new connections must be answered.

Minutes cost nothing if every machine is paused for them, so that is how `ONCE` keys grow old.

## Chance alone was not enough

The planted defects showed where it was weak. With faults at random times, 2,000 seeds never caught a leader that counts
the acknowledgment of an old disk: that takes four faults in the right order. So one fault is now that whole plot, and
seed 35 caught the defect; the plot also found [a real bug](bugs-found.md) at once. A third of the faults now wait in
ambush for a node to win an election, finish recovering or install a snapshot.

A refused write that is sent again after a later one was first caught at seed 1398. Making traffic surge as a fault
strikes did not help: the next 2,000 seeds missed it. A story catches it, as stories do [the races of a move](reconfiguration.md).

The defects are patches in `testing/sim/defects`, not switches, so no build of the real tree can have one. To try one on
real processes: `git apply --unidiff-zero testing/sim/defects/late-fill.patch`.

## The long runs

`liana-sim --seeds A..B` was first run five times, on 100,000 new seeds each time. Each run had exactly two failures. Only one of the ten
was a wrong state. Some 80,000 more seeds, on changing commits, found two more. [All are fixed](bugs-found.md).

| Seeds | Commit | Simulated hours | Items read | Writes | Faults | Failures |
|---|---|---|---|---|---|---|
| 700000..800000 | 9948146 | 754 | 129 million | 31 million | 986,301 | none |
| 800000..900000 | f538193 | 731 | 130 million | 31 million | 984,939 | none |
| 900000..1000000 | 408d902 | 730 | 130 million | 31 million | 983,345 | none |
| 1000000..1100000 | 252659d | 731 | 130 million | 31 million | 986,966 | none |
| 1100000..1200000 | b6c9abe | 732 | 130 million | 31 million | 988,537 | one, [since fixed](bugs-found.md#a-read-lost-its-time-to-the-commands-ahead-of-it) |
| 1200000..1300000 | just before fbf6bea, with its fix | 731 | 130 million | 31 million | 983,983 | none |
| 1300000..1400000 | just before 92b6a00, with its fix | 731 | 131 million | 31 million | 988,223 | none |
| 1400000..1500000 | 68acfec | 732 | 130 million | 31 million | 986,266 | none |
| 1500000..1600000 | 8076fe8 | 733 | 131 million | 31 million | 987,582 | none |
| 1600000..1700000 | 27cdbdd | 730 | 131 million | 31 million | 984,009 | two, [both fixed](bugs-found.md#a-cut-off-region-refused-a-miss-that-its-replica-could-answer) |
| 1700000..1800000 | ca0e284 | 730 | 131 million | 31 million | 983,781 | one, [fixed](bugs-found.md#patience-after-a-cut-began-again-after-an-election) |
| 1800000..1900000 | 5ed8bf1 | 730 | 131 million | 31 million | 983,277 | none |

The hours leave out three times as many in which every machine is paused. The next two runs of 100,000 had one failure each,
[both fixed](bugs-found.md#a-write-did-not-outlast-its-mirrors-change-of-source), and the four that were finished after them had none. The latest:

| Seeds | Commit | Simulated hours | Items read | Writes | Faults | Failures |
|---|---|---|---|---|---|---|
| 2800000..2900000 | 7256b64 | 732 | 131 million | 31 million | 987,576 | none |
| 2900000..3000000 | 93e05b6 | 730 | 130 million | 31 million | 984,156 | one, [fixed](bugs-found.md#a-stream-that-opened-again-seemed-younger-than-it-was) |
| 3000000..3100000 | 5e8d6cf | 732 | 131 million | 31 million | 989,446 | none |
| 3100000..3200000 | c605ef4 | 885 | 166 million | 36 million | 1,177,417 | two, both the new trial's own fault: it asked a region whose last leader had been removed |
| 3200000..3300000 | 300281e | 883 | 164 million | 36 million | 1,182,543 | one, [fixed](partition-after-a-fault.md#5-the-follower-searched-twice-for-a-better-replica) |
| 3300000..3400000 | 53c1cd9 | 881 | 164 million | 36 million | 1,178,439 | none |
| 3400000..3500000 | 430e1e8, in two parts | 883 | 167 million | 36 million | 1,182,226 | none |

The next batches ran while many parts were changing, so each is on a newer commit. Seeds are not comparable across 18070d6, which changed how ids are placed.

| Seeds | Commit | Failures |
|---|---|---|
| 9000000..9060000 | 2d1aa9d | none |
| 9100000..9103000 | the first version of the second copy | none |
| 9200000..9240000 | just before 0dbf83d | one, [fixed](bugs-found.md#a-diverted-miss-was-never-sent-to-its-source) |
| 9900000..9906000, with two copies in all clusters of up to three regions | 7b82fe4 | none |
| 9300000..9306000 | 891dd78 | none |
| From 9400000, stopped after about 15,000 | 94cec70 | none |
| 9310000..9312000 | just before 403e90d | none |
| 9500000..9520000 | 403e90d | none |
| 9600000..9650000 and 9700000..9710000 | f6891a9 | none |
| 9710000..9720000 and 9800000..9850000 | 5ca3c78 | one. In 9836572 a member of an idle shard never heard that its last entry was committed, which 7649e85 had fixed meanwhile. |
| 9860000..9870000 | b74cea0 | none |

## What it does not reach

Sockets, threads, RocksDB and the node's loop are imitated, not run. Steady clocks never drift. The limits on queues are
too high to be met, except that links can be made to congest at a few bytes. Link types are defined only at the start.
