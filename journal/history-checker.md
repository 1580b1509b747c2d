# A checker that knows only the contract

A cache's worst bugs leave little behind: a stale fill is usually overwritten or evicted before anyone looks. So a
comparison at rest is not enough, and every read has to be checked. The checker was also written without reading the
server, and depends on none of its crates but `keys`, for TLS, so that the two cannot share a misunderstanding.

## How to check every read

| Option | Verdict |
|---|---|
| Search for a linearization, as Knossos and Porcupine do | Not tried. Plain reads are allowed to be stale, so they are not linearizable, and each write with an unknown fate doubles the search. |
| Replay the acknowledged writes by version | Not enough. Three kinds of write never tell their version: one that ended in `UNKNOWN`, the mirror of a link, and the list that a link is moved to. Those are where the bugs would be. |
| Replay by version, with bounds for the writes that do not tell theirs | Chosen. |

Each write carries a unique mark in its data. An item is a set of cells, one for each id2; an object is recorded as a
list of two (its body, and its last merge), so one model serves both. The checker climbs through an item's versions and
keeps, for each cell, the writes that can be the last to have changed it. Mostly that is one write, and the comparison
is exact: the links shown, the links left out of the window, the offset and the count.

A write without a version comes after every version that any client knew when it was sent, and, if it was acknowledged,
before every write sent later. Each right answer then narrows the doubt: a mark that was seen has landed, and a value
that was replaced cannot come back. A wrong answer teaches nothing, so it does not make the right ones after it look
wrong.

That gives every acknowledged write a lowest possible version in each item that it touches. Tokens, `FRESH`, `MAXAGE`,
convergence and durability all come down to comparing a read's version with such a floor, so each has a file of a few
dozen lines.

## Can it fail, and does it cry wolf?

`cargo test -p liana-verify` runs both kinds of test:

- Hand-made histories, at least one for each verdict: a late fill, a lost write, a refused write that appears, an
  ignored token, a torn count, a dropped change, a lost mirror, `ONCE` twice, two orders, a slow failover and so on.
- A model store that keeps the contract as awkwardly as it can, with a fifth of its answers lost, trailing mirrors and
  stale reads. 500 seeds raise no alarm. With one count in such a history off by one, 196 of 200 are caught. It cannot
  be all: while a write's fate is unknown, two counts may both be right.

The server passed its first run, which said little until the checker had failed on real histories too:

- With all three leaders rolled back by 12 seconds, which is more than the contract covers, 13 of the 23 verdicts were
  violated, among them 1,314 reads that missed a saved write and 54 ids handed out twice.
- With the faults deleted from a good history, the cut-off regions showed as 30,080 stale reads.

## Planted defects, on real processes

Seven of the [simulator's defects](simulator.md) were built into a scratch copy of the server, each behind a switch, and
met the load and faults of `processes/promises.rs`: three regions 40 ms apart, 256 KiB caches, and `liana verify --seconds 65
--seed 1 --clients 1 --probed-shards 6 --scenarios kill-leader,isolate-region,kill-all,amnesia`. Each had one run. With no
switch on, all 23 verdicts were kept.

| Defect | Verdicts violated, with the number of cases |
|---|---|
| `ack-without-majority` | Reads show their version (89), own writes (3), write results (1), `ONCE` (1), new ids (1). The lost writes did not show under *saved*. The run ended after two faults, since a follower never caught up. |
| `vote-from-old-disk` | Saved (762), reads show their version (168), convergence (1,697), and six more. |
| `ignored-token` | Own writes, by token (1,089) and by joined tokens (198), and no other. |
| `torn-count` | Count and range (13,416), and no other. |
| `dropped-change` | Own writes (535), `FRESH` (159), convergence (69), `MAXAGE` (58), saved (27), no going back (14). |
| `lost-mirror` | Inverse links agree (8 of 333), and no other. |
| `late-fill` | **None.** |

A late fill needs a change to the very item while the store is being read, and that takes well under a millisecond. Two
more runs missed it too, with twice the clients, and then with 32 KiB caches as well. The fourth caught it, with those caches,
`--clients 4 --pause-ms 1 --seconds 40 --seed 3 --scenarios kill-follower`, and nodes that had to compete for an overloaded
machine: own writes (254), no going back (11), `MAXAGE` (4), convergence (2), `FRESH` (1). The sound server passed the same
run beside it. So the checker sees this bug when it happens, but the load above does not make it happen. So `make test` now also
has 20 s of that heavier load, with no faults. It caught the defect in three runs of three on two cores (17 to 26 violations)
and three of three on six (only 2 to 5), and the sound server passed three of three on two cores. `ack-before-fsync` was not tried, since killing a process loses nothing that it wrote.

## Timing a failover

Replies on a connection come in order, so one write that hangs for five seconds would hide the news that the next one
went through. Each probe therefore has a connection to itself, and goes out on a fixed beat, from every region to each
of ten shards. The figure is the longest pause between two acknowledgments, which does not depend on knowing exactly
when the fault struck.

The recorder has its own small RESP client for a similar reason. A history depends on the order of sending, the moment
of each pipelined reply and the certainty that nothing was sent twice, which stock clients hide.

## What it found

No violation, in 13 runs of one to six minutes with 256 KiB caches: both `survive` modes, two to five regions, 355
faults, 18 million reads and 0.9 million acknowledged writes. They shared a badly overloaded machine. To repeat one:
`liana dev --dir D --follower-memory 256KiB --leader-memory 256KiB`, and `liana verify --dir D --seconds 330 --seed 4`.

| Measured | Longest |
|---|---|
| Pause in writes, after a kill | 3.7 s |
| After a pause or an isolation, or when the target cannot send | 4.0 s |
| When the target can send but not hear | 4.5 s |
| Staleness after a heal | 3.3 s; 4.5 s after everything restarted at once |
| Staleness without faults, p99 | 0.24 s |

Most pauses were 2 to 3 s. The two figures of 4.5 s are close to the limit of 5; both were measured before elections were
shortened.

The runs also showed two weaknesses in our own faults. Corruption always hit the small file that names a data folder's
owner, so the node rebuilt itself without ever meeting a bad checksum; now it mostly spares small files. And losing one
disk at a time cannot expose a voter that votes with what it has forgotten, because the other two agree. The `amnesia`
scenario leaves it alone with a voter that lags.

## Tickets

With `--tickets`, half of its connections take them. It puts each reply together again, and counts it as given once those before it are whole. That is later than the truth, which
can hide a fault between two commands of one pipeline, but never invents one. A push that no reply was waiting for is a violation. It is a flag so that the runs without it stay as they were.

At first such a run would have passed if no ticket had ever been given. Now each call records how many it got, and a verdict of their own is untested without them.
Reading that check showed that a pause of a follower excused any later silence on the connections that had lived through it. Only a death does that now.

## What it does not check

Clock faults and lost unsynced writes, which `liana fault` cannot cause; that a `LINK.RETYPE` is one step, since no read
of two lists is promised one moment; `ONCE` after minutes; and bad input, which is the conformance suite's job.
