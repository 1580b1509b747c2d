# Hearing the cursors before restarted voters go on

## The problem

If most of a shard's voters go back to old disks, another shard's outbox cursor may be the only witness of the lost writes. A restarted primary used to send every other shard a probe, and served meanwhile.
Each probe cost a log entry, so they [had to be paced](bugs/probes-collapse-cold-start.md), and a pass took 64 s with 80 leaders. Until its probe's turn, the shard [gave old values to `FRESH` reads](bugs/old-disk-serves-until-probe.md). Commit d155d02d holds that design.

## The options

| Option | Result |
|---|---|
| Refuse until every probe is answered. | Tried earlier, and twelve stories failed. A probe needs the destination's primary, so one absent shard stops all. |
| Send the cursors whenever two leaders connect. | Not built. A primary whose peers go back to old disks keeps its other connections, so it would hear nothing new. And every new connection would cost a pass over the cursors. |
| Keep a summary row for each source on each leader. | Not built. It adds a write to every delivery, and a snapshot would bypass it. |
| Elect first, and hold back the first commit. | Not built. The winner stops recovering, so one more acknowledgment commits, and a sole voter needs none. |
| **A candidate asks every leader, and holds back its last vote.** | Chosen. |

## The design

[The inquiry](../core/consensus/src/recovery/inquiry.rs) runs beside the vote, because the pre-vote has already shown which voters have restarted. A question carries a round, which changes with each boot nonce that is new to the asker.
An answer from before a voter's restart says nothing of what that voter committed and forgot.

- **It waits only if the voters that kept running are no majority.** Otherwise a leader with a hung disk could stall a single restarted voter, whose better rank would then keep the others from winning.
- **It waits for the leaders in reach, and asks the others when they return.** That every leader must be in reach is [a separate rule](../core/consensus/src/recovery/outsiders.rs), which can be relaxed without a change here.
- **A leader [answers from its disk](../core/leader/src/outbox/inquiries.rs)**, for voters, learners and quarantined copies alike. It includes the deliveries that a power cut has left only in a log, which a probe used to see by waiting behind them.
- **A leader's first inquiry after a start or a recovery makes the others ask it again**, since it may have another disk now.
- **Probes remain** for a cursor that the answer leaves in doubt, for the catalog's type numbers, and for a cluster in format 10, whose leaders [may be too old to answer](unfinalised-safety.md).

## Measurements

Four leaders with two threads each, and one follower, ran as processes on four cores of a machine whose load was about 36. Random links filled the cursors. The two builds alternated, three times each.

| | d155d02d | With inquiries |
|---|---|---|
| Old values given to a loop of `FRESH` reads, after one leader of 255 shards with sole voters went back to an old disk | 2,254, 2,365, 1,899, for up to 3.4 s | 0, 0, 0 |
| From a cold start until every shard answers a `FRESH` read: 255 shards, sole voters, 20,000 links | 1.34, 1.32, 1.32 s | 1.33, 1.31, 1.33 s |
| The same: 1,023 shards, three voters, 150,000 links | 2.13, 2.10, 2.33 s | 2.34, 2.35, 2.66 s |

In an earlier set, the disk was copied straight after the load, and d155d02d gave old values in only one run of three. Its outbox was probably not yet trimmed, so that a delivery showed the loss.

In the simulator, a cold start of eight leaders sent 84 inquiries with 16 shards, and 83 with 255. They got 168 and 2,644 answers, and needed no log entry. Probes for 255 shards are 64,770 commands.

A pass reads the cursors of the shards that ask, so a cold start slows as their number grows. We have not measured a leader with millions of cursors.

## What we had wrong

- **The primary's verdict is not enough.** Its peers can apply the first entry before they hear that verdict, and would serve the fork meanwhile. So it sends them the evidence first (the planted defect *cursor-not-shared-with-peers*).
- **The first entry is not always the first to be applied.** A former primary's [uncommitted entries come before it](bugs/replaced-entries-shown-before-the-verdict.md).
- **A sole voter answers reads without an election.** With another leader down, it held the evidence, could commit nothing, and served on. It now refuses as soon as it is shown a position beyond its log. Until the first answer comes, it still answers reads that are not `FRESH`.
- **We suspected that probes miss a cursor which only a learner has kept.** In the story they find it, once the destination is recovered. They [miss it only if that disk was away](bugs/cursor-consulted-only-by-delivery.md) when the destination's old voters answered.

## The cost

A leader that is connected, but whose reads hang, now holds up a unanimous election as a dead one does. A primary that has restarted connects to every leader once. So does each new primary of more than three voters.
