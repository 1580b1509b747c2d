# `liana verify`: checking the promises from the clients' side

## The problem

A cache's worst bugs leave little trace, because a stale fill is usually overwritten or evicted before anyone looks at it. So comparing the caches with the store after a test is not enough, and every read has to be checked.

`liana verify` records what its clients send and receive while it injects faults, and then checks that recorded history against the promises. We wrote it from the promises and the protocol alone, without reading the server. Of the server's own crates, it depends only on
`liana-security`, for TLS. So the checker and the server cannot share a misunderstanding. (It has since come to use the Rust client too, to check hedged reads.)

## How to check every read

| Option | Verdict |
|---|---|
| Search for a linearization, as Knossos and Porcupine do | Not tried. Reads without options are allowed to be stale, so they are not linearizable. Also, each write with an unknown outcome doubles the search. |
| Replay the acknowledged writes in the order of their versions | Not enough. For three kinds of change, the client never learns the version: a write that ended in `UNKNOWN`, the inverse of a link, and the change to the list that a link is moved to. Those are where the bugs would be. |
| Replay by version, and keep bounds for the changes whose versions are unknown | Chosen. |

Each write carries a unique write id in its data. The checker models an item as a set of *registers*, one for each id2 of a list. It records an object as a list of two registers, its body and its last merge, so that one model serves both kinds of item. The checker goes through an item's versions in order. For each register, it keeps the
writes that could have been the last to change that register. Mostly there is only one such write, and the comparison with a read is then exact. It covers the links that the read shows, the links that the read's range leaves out, the offset and the count.

A change without a known version must come after every version that any client knew when the write was sent. If the write was acknowledged, it must also come before every write that was sent later. Each correct answer then narrows the possibilities: a write whose id was seen has taken effect, and a value
that was replaced cannot come back. The checker learns nothing from a wrong answer, so one wrong answer does not make the correct answers after it look wrong.

This gives every acknowledged write a lowest possible version in each item that it touches. The checks of tokens, `FRESH`, `MAXAGE`, convergence and durability all come down to comparing a read's version with such a lower bound. So each of those checks is a file of a few dozen lines.

## Testing the checker for missed bugs and false alarms

`cargo test -p liana-verify` runs two kinds of test:

- **Hand-made histories,** at least one for each of the checker's verdicts. They include a stale fill, a lost write, a refused write that appears, an ignored token, a count that does not match its list, a dropped change, a lost inverse write, a `ONCE` write that takes effect twice, two different orders of the same writes, and a slow failover.
- **A model store that keeps the promises as awkwardly as it can.** A fifth of its answers are lost, its inverse writes lag, and its reads are stale. 500 seeds raise no false alarm. When we make one count in such a history wrong by one, the checker catches 196 of 200 cases. It cannot
  catch them all, because while a write's outcome is unknown, two counts may both be right.

The server passed its first run. That meant little until the checker had also reported violations in real histories, so we made two:

- We rolled all three leaders back by 12 seconds, which is more than the promises covered. The checker reported 13 of its 23 verdicts as violated, including 1,314 reads that missed a saved write, and 54 ids that were handed out twice.
- We deleted the record of the faults from a good history. The reads in the partitioned regions then showed as 30,080 stale reads.

## Planted defects, on real processes

We built seven of [the simulator's planted defects](simulator.md) into a scratch copy of the server, each behind a switch. Each then had one run under the load and the faults of `cli/tests/processes/promises.rs`: three regions 40 ms apart, caches of 256 KiB, and
`liana verify --seconds 65 --seed 1 --clients 1 --probed-shards 6 --scenarios kill-leader,isolate-region,kill-all,amnesia`. With no defect switched on, all 23 verdicts were kept.

| Planted defect | Verdicts that were violated, with the number of cases |
|---|---|
| `ack-without-majority` | Reads match their version (89), own writes (3), write results (1), `ONCE` (1), new ids (1). The lost writes did not show under the verdict *saved*. The run ended after two faults, since a follower never caught up. |
| `vote-from-old-disk` | Saved (762), reads match their version (168), convergence (1,697), and six more. |
| `ignored-token` | Own writes, by token (1,089) and by joined tokens (198), and no other. |
| `cached-count-ignores-delete` | Count and range (13,416), and no other. |
| `dropped-change` | Own writes (535), `FRESH` (159), convergence (69), `MAXAGE` (58), saved (27), no going back (14). |
| `inherited-outbox-not-sent` | Inverse links agree (8 of 333), and no other. |
| `fill-skips-concurrent-changes` | **None.** |

The last defect shows only if an item changes while the leader is reading that very item from its store, and such a read takes well under a millisecond. Two more runs missed it too, one with twice the clients, and one that also had caches of 32 KiB.

The fourth run caught it. That run had the small caches, `--clients 4 --pause-ms 1 --seconds 40 --seed 3 --scenarios kill-follower`, and nodes that had to compete for an overloaded machine. The violated verdicts were own writes (254), no going back (11), `MAXAGE` (4), convergence (2) and `FRESH` (1). A server
without the defect passed the same run beside it.

So the checker sees this bug when it happens, but the usual load does not make it happen. For that reason, `make test` now also runs 20 s of the heavier load, with no faults. That test caught the defect in three runs of three on two cores (with 17 to 26 violations), and in three of three on six cores (with only 2 to 5). The server without the defect
passed three runs of three on two cores.

We did not try `ack-before-fsync`, since killing a process loses nothing that the process has written.

## Timing a failover

Replies on a connection come in order. So one write that hangs for five seconds would hide the fact that the next write succeeded. Each write that probes for a failover therefore has a connection to itself. These probes go out at a fixed interval, from every region to each
of ten shards. The figure that we report is the longest pause between two acknowledgments, which does not depend on knowing exactly when the fault took effect.

The recorder has its own small RESP client for a similar reason. A history depends on the order in which commands were sent, on the moment of each pipelined reply, and on the certainty that nothing was sent twice. Stock clients hide all three.

## Timing every fault

**The problem.** At 250 nodes, [a power cut of a tenth of the machines](real-machines.md#timing-the-power-cut-of-a-tenth) got no time from the checker, and none of the ten probed shards had lost its primary.
Faults on real machines are known only afterwards, so the probes cannot be aimed at them.

| Option | Cost with 200 leaders, 1,000 shards and 20 watched followers, by arithmetic | Verdict |
|---|---|---|
| Probe every shard from every region, and poll every probe | 20,000 writes and a million items read each second | The checker would be a large part of the load. |
| Do the same for one shard of each leader | 4,000 writes and 200,000 items | Five minutes would record 60 million answers. |
| Time the ordinary clients' writes | None | We had tried that by hand. They reached five of 20 shards in time. |
| Probe one shard of each leader from two regions, and poll 50 of them at a time | 1,800 writes and 20,000 items | Chosen. |

Two regions leave one probe outside any lost region. One shard stands for its leader's others, which have the same timeouts but may have other voters. `--shards-per-leader` probes more.
Each follower polls such a shard only every half second, so those writes are left out of "99% visible in 1 s". They would have added to its cases, and hidden late writes.

Timing is now separate from judging. Promise 6 covers one loss, so the verdict is as it was, but every fault gets its times. `LOCATE` names no primary for a shard that has no stream, so the checker first reads an object of each shard.

**Two mistakes.** We first printed "writes resumed after" for shards that were never interrupted, and got 1.2 s. That was only the slack of the fault's time, the probe's interval and a round trip.
And in a rolling restart, reads that failed because the *next* step had killed their follower counted as 2.6 s of slow convergence.

**The measured cost.** We gave the checker the probes of 195 shards on one busy machine, with `liana dev --leaders 3 --followers 5 --shards 300 --copies 2 --threads 1` and
`liana verify --record-only --seconds 300 --followers 4 --clients 1 --tickets --no-feed --shards-per-leader 13`. The recording took 116 s of CPU and 1.7 GB of memory, and saved 1.4 GB. The final read-back added
two minutes. Checking took 72 s on one core, and 3.6 GB. It found no violation.

| Fault | Writes resumed after | Followers converged after |
|---|---|---|
| Two leaders and three followers are killed for 10 s | 2.9 s | 0.1 s |
| A leader is replaced by an empty one | 2.4 s | 0.1 s |
| Three leaders are killed and restarted in turn | 1.9 to 2.1 s | 0.1 to 0.2 s |
| A region is partitioned for 20 s | 3.6 s | 1.0 s |

The times of convergence count from half a second after each listed heal.

## Results

The checker found no violation in 13 runs of one to six minutes, with caches of 256 KiB. The runs covered both `survive` modes and two to five regions, with 355 faults, 18 million reads and 0.9 million acknowledged writes. They shared a badly overloaded machine. To repeat one, run
`liana dev --dir D --follower-memory 256KiB --leader-memory 256KiB`, and `liana verify --dir D --seconds 330 --seed 4`.

| What was measured | Longest |
|---|---|
| Pause in writes, after a kill | 3.7 s |
| Pause in writes, after the target is paused or isolated, or when it cannot send | 4.0 s |
| Pause in writes, when the target can send but cannot receive | 4.5 s |
| Staleness after a fault healed | 3.3 s; 4.5 s after everything restarted at once |
| Staleness without faults, p99 | 0.24 s |

Most pauses were 2 to 3 s. The two figures of 4.5 s are close to the limit of 5 s. Both were measured before we shortened elections.

The runs also showed two weaknesses in the faults that we injected:

- Corruption always hit the small file that names a data folder's owner, so the node rebuilt itself without ever meeting a bad checksum. The fault now mostly spares small files.
- Losing one disk at a time cannot expose a voter that votes although it has forgotten writes, because the other two voters agree with each other. So we added the `amnesia` scenario, which leaves that voter alone with a voter that lags.

## Checking replies that use tickets

With `--tickets`, half of the checker's connections accept tickets. The checker reassembles each reply from its tickets, and counts the reply as given once the replies before it are complete. That is later than the true time. So it can hide a violation between two commands of one pipeline, but it
never reports a false one. A pushed answer that no reply was waiting for is a violation. We made this a flag so that the runs without it stay as they were.

At first, such a run would have passed even if the server had never given a ticket. Now each operation records how many tickets it got, and tickets have a verdict of their own, which is reported as untested if there were none. Reading that check showed another weakness: once a follower had been paused, any later missing
answer was excused on the connections that had lived through the pause. Now only the follower's death excuses that.

## What it does not check

- Clock faults and lost unsynced writes, which `liana fault` cannot cause.
- That a `LINK.RETYPE` is one atomic step, since no read of two lists is promised to see one moment.
- `ONCE` keys after several minutes.
- Bad input, which is the job of the conformance suite.
