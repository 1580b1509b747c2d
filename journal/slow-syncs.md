# Elections on slow disks

## The problem

On a machine whose syncs took about a second, the cluster never became healthy in 9 of 100 [trials of power cuts](damage-trials.md). The simulator
already had slow disks, but it required no progress until the disks were quick again. Once we made it require progress, it showed three separate faults:

1. **An election needed two syncs in a row,** first the candidate's and then a voter's, and each could wait behind an earlier sync. The candidate's
   timeout is 1.2 s, so it always started a new election before the votes came.
2. **A primary concluded that its peers were unreachable.** Every answer from a peer waits for that peer's sync, and a primary that has heard from no
   majority for 0.7 s stops sending messages.
3. **A handover of the primary's role failed, and was tried again for ever.** The successor asked for votes only after its own sync. By then the primary
   had given up the handover and added to its log. So the successor lost the election, but its higher term still deposed the primary. We missed this
   fault at first: the simulator passed, while the trials on real processes still failed.

## The options

| Option | Verdict |
|---|---|
| Longer timeouts | Every failover would take longer, and promise 6 (writes resume within five seconds) has no second to spare. |
| Double the timeout after each failed election | This adapts to any cause. But it takes several terms to reach a long enough timeout, it makes a split vote cost more, and it does nothing for faults 2 and 3. Not built. |
| Each voter tells the candidate that it is syncing, and the candidate waits | One hung disk would hold up an election that the other voters could finish. Not built. |
| **Keep the timeouts, but do not let them end an election that is making progress** | Chosen. With quick disks, nothing waits longer than before. |

The chosen design has four parts.

- **A candidate asks for votes at once, and counts them only when its own vote is saved,** as etcd does with asynchronous writes. The two syncs then
  overlap, and in a handover the old primary stops writing within a round trip. A candidate that loses power meanwhile has counted no vote.
- **A voter's election timer is paused while its vote waits for its disk,** and the voter ignores pre-votes until half a second after the sync. Without that
  half second, a voter with a quick disk could collect pre-votes in the moment between the last vote and the winner's first message.
- **A candidate that has timed out still counts late votes.** Since the timeout it has only asked for pre-votes, which changes no term, vote or log. So
  counting the late votes is the same as having a longer timeout, except that it does not delay a second attempt.
- **A peer whose answer has waited a tick for its disk tells the primary so,** on each heartbeat tick. We did not simply answer heartbeats before the
  sync, because an answer also says whether its sender is recovering, and those statements must stay in order.

[The model that we check](model-checking.md) has no timers, and each of its steps is durable at once. So it covers the late votes, but not the early
request for votes. A story and the planted defect `win-before-own-vote-syncs` guard the early request.

## Results

### In the simulator

`cargo run --release --example election_times` cuts the power of every voter, so that the winner needs every vote, and then watches for 60 s of virtual
time. Each sync takes between a quarter of the time in the table and all of it. Each figure is from 20 seeds.

| Voters | Longest sync | Time to elect a primary, median and worst: before | After | Share of the time with a primary: before | After |
|---|---|---|---|---|---|
| 3 | 2 ms | 0.5 s, 0.5 s | 0.5 s, 0.5 s | 99% | 99% |
| 3 | 0.5 s | 1.4 s, 3.9 s | 1.1 s, 1.2 s | 97% | 98% |
| 3 | 1 s | 10.8 s, never | 1.8 s, 2.2 s | 35% | 97% |
| 3 | 2 s | never | 3.3 s, 3.8 s | 0% | 94% |
| 3 | 4 s | never | 6.8 s, 7.9 s | 0% | 89% |
| 5 | 0.5 s | 4.1 s, 10.5 s | 1.3 s, 1.5 s | 92% | 98% |
| 5 | 1 s | 40.1 s, never | 2.1 s, 2.3 s | 9% | 96% |
| 5 | 2 s | never | 3.6 s, 4.3 s | 0% | 94% |

### On real processes

A preloaded library made every `fdatasync` take 0.7 to 1.3 s. Before the change, a new cluster of three voters on a shared machine then refused all of 300
writes. With the last three parts of the design, it acknowledged all 300, in 1.6 s at the median and 2.5 s at most.

We also ran `liana-disk-trials power --trials 30 --jobs 10` with the same library, on eight cores that were running the simulator too. Twelve of those trials
have three voters.

| Build | Failed trials, of the twelve |
|---|---|
| Before | 12, because the new cluster never accepted a write |
| Without the early request for votes, and without the half second of ignoring pre-votes (db90fe0) | 5, most of them with a shard that had no current primary |
| The whole design | 0 |

Such a slow disk still costs time. A replica is often more than 2 s behind, which is the most that `liana status` accepts as healthy, and an election takes
longer than promise 6 allows.

## Split votes

Two voters that campaign at the same moment grant each other's pre-votes. If each then needs the other's vote, both lose, and the election takes another
timeout. The worse candidate, by its log or its rank, used to yield only if it knew of a recovering voter. It did not always yield, because the better candidate
might be a deposed primary that can send messages but cannot receive them. So when another voter was merely dead, or had not answered yet, the vote split.

A rival that has answered a candidate's own pre-vote has shown that it can receive messages, so the candidate now yields to such a rival too. That is exactly
the case in which the candidate needs the rival's vote. A story delays one voter by 300 to 800 ms so that two voters campaign together, and requires a new primary
within 3 s of the loss of the old one. The story failed before the change.
