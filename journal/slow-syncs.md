# Elections on slow disks

**Problem.** On a machine whose syncs took about a second, 9 of 100 [trials of power cuts](damage-trials.md) never became healthy. The simulator had slow
disks, but it demanded nothing until they were quick again. Once we asked it, it showed three separate faults:

1. **An election needed two syncs in a row,** the candidate's and then a voter's, and each could wait behind an earlier one. The candidate's timeout is 1.2 s, so it
   always started again before the votes came.
2. **A primary took its peers for cut off.** Every answer waits for the peer's sync, and a primary that hears no majority for 0.7 s falls silent.
3. **A handover failed, and was tried again for ever.** The heir asked for votes only after its sync. By then the primary had given up and added to its log, so the
   heir lost, but its higher term still deposed the primary. We missed this one at first: the simulator was content, and the real trials still failed.

## Options

| Option | Verdict |
|---|---|
| Longer timeouts | Every failover pays, and promise 6 has no second to spare. |
| Double the timeout after each failed election | It adapts to any cause. But it needs several terms to get there, makes a split vote dearer, and does nothing for faults 2 and 3. Not built. |
| Each voter tells the candidate that it is syncing, and the candidate waits | One hung disk would hold up an election that the other voters could finish. Not built. |
| **Leave the timeouts, and keep them from ending an election that is making progress** | Chosen. With quick disks, nothing waits longer than before. |

The chosen design has four parts.

- **A candidate asks for votes at once, and counts them once its own is saved,** as etcd does with asynchronous writes. The two syncs then overlap, and the old primary
  stops writing within a round trip. A candidate that loses power meanwhile has counted nothing.
- **A voter's timer stands still while its vote waits for its disk,** and it ignores pre-votes until half a second after that. Without the half second, a voter with a
  quick disk could collect pre-votes in the moment between the last vote and the winner's first message.
- **A candidate that has timed out still counts late votes.** It has only asked for pre-votes since, which changes no term, vote or log. So this is the same as a longer
  timeout, but it does not delay a second attempt.
- **A peer whose answer has waited for its disk for a tick tells the primary so,** on each beat. We did not simply answer heartbeats early, because an answer also says
  whether its sender is recovering, and those must stay in order.

[The model](model-checking.md) has no timers, and each of its steps is durable at once. So it covers late votes, but not the early request. A story and the planted defect
*unsaved-own-vote* guard that.

## Results

`cargo run --release --example election_times` cuts the power of every voter, so that the winner needs every vote, and then watches for 60 s of virtual time. Each
sync takes between a quarter of the time given and all of it. Each figure is from 20 seeds.

| Voters | Longest sync | Elected after, median and worst: before | Now | Has a primary: before | Now |
|---|---|---|---|---|---|
| 3 | 2 ms | 0.5 s, 0.5 s | 0.5 s, 0.5 s | 99% | 99% |
| 3 | 0.5 s | 1.4 s, 3.9 s | 1.1 s, 1.2 s | 97% | 98% |
| 3 | 1 s | 10.8 s, never | 1.8 s, 2.2 s | 35% | 97% |
| 3 | 2 s | never | 3.3 s, 3.8 s | 0% | 94% |
| 3 | 4 s | never | 6.8 s, 7.9 s | 0% | 89% |
| 5 | 0.5 s | 4.1 s, 10.5 s | 1.3 s, 1.5 s | 92% | 98% |
| 5 | 1 s | 40.1 s, never | 2.1 s, 2.3 s | 9% | 96% |
| 5 | 2 s | never | 3.6 s, 4.3 s | 0% | 94% |

On real processes, a preloaded library made every `fdatasync` take 0.7 to 1.3 s. A new cluster of three voters on a shared machine then refused all of 300 writes
before the change. With all but the first part, it acknowledged all 300, in 1.6 s at the median and 2.5 s at most.

`liana-disk-trials power --trials 30 --jobs 10` ran with the same library, on eight cores that were also running seeds. Twelve of those trials have three voters.

| | Of the twelve, failed |
|---|---|
| Before | 12: the new cluster never took a write |
| With all but the first part and the half second (db90fe0) | 5, most of them with a shard that had no current primary |
| Now | 0 |

Such a disk still costs time. A copy is often more than the 2 s behind that `liana status` allows, and an election takes longer than promise 6 allows.

## Split votes

Two voters that stand at the same moment grant each other's pre-votes. If each needs the other's vote, both lose, and the election takes another timeout. The worse
one used to give way only if it knew of a recovering voter, because the better one might be a deposed primary that can speak but not hear. A voter that was merely dead,
or that had not answered yet, left the vote to split.

A rival that has answered a candidate's own pre-vote can hear, so the candidate now gives way to it too. That is exactly the case in which it needs the rival's vote.
A story holds one voter back by 300 to 800 ms so that two stand together, and demands a primary within 3 s of the loss. It failed before the change.
