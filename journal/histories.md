# A shard has a history, and only an operator starts one

**Problem.** Small disk damage became total loss, and the cluster then called itself healthy. One flipped bit on each of three
leaders, in three different shards, removed 4,000 of 4,000 objects. Three decisions combined to do that:

1. Any damage made a node discard its whole store.
2. An empty voter looked the same as a new one. [That had been a deliberate simplification](recovering-voters.md): the first start needed no
   protocol of its own.
3. Nothing named the history that a version belonged to. Voters that all returned with old disks elected the same term again, and
   followers resumed their streams on top of a history that no replica had.

Each decision was safe while only a minority of disks failed, and every test stayed within that assumption. The first decision
turned a minority fault on each of three nodes into a majority fault on every shard, and the other two hid the result.

## Telling a loss from a first start

A replica that has nothing, that found damage, or that finds synced writes missing is marked *rebuilding* on its disk. The mark
stays until the replica applies an entry that was proposed after it started. The existing rule counts a restarted voter only when
all voters agree, which is safe if a majority forgot nothing. The new rule adds that the voters that are not rebuilding must be a
majority, because otherwise the assumption is known to be false. `liana bootstrap` is the only other way to clear the mark.

We considered letting one intact voter of three rebuild the other two, at least when it had been the primary. It cannot know that
the other two did not elect a new primary and commit more before they lost their disks. So the shard refuses, and the operator
decides. The verdict is not latched: a disk that was merely not mounted can come back, and the shard then resumes by itself.

**A wrong first design.** We first barred a rebuilding replica from standing for election. It can have the longest log, though,
and then it refuses its vote to everyone else, while after a restart every vote is needed. Reasoning and [the model checker](model-checking.md)
found that deadlock independently. It may stand, since a unanimous vote shows that its log covers every other.

**A deadlock that the new rule caused.** One seed in 90,000 wiped two learners just as a move promoted them. The new voters then had no
intact majority, so the shard counted as lost, although the outgoing voters held every entry. During a change of voters the rule now
applies to the outgoing ones, until an entry ends the change. The primary proposes that entry only after the new voters have answered.

## Noticing voters that went back to old disks

No voter can tell. But a learner or a follower has usually seen a later position.

| Option | Verdict |
|---|---|
| Compare term and index | Not enough. Two lives from one copy of the disks were both seen in term 2, with different data. |
| Add a random amount to each new term, so that Raft's own log matching finds the fork | It needs no new field. But two simultaneous candidates would no longer share a term, so the loser would depose the winner and cost another election. Rejected without building it. |
| Carry a nonce beside every term in Raft's messages | It reaches into raft-rs's log matching. |
| Verify each replica's position once in each term, before it accepts entries | It adds a round trip to every failover. |
| **A nonce in each entry, and a failover log in the state** | Chosen. Raft is untouched, and it costs about 10 bytes for each entry. |

Each entry carries the nonce of its term and the nonce of the entry before it, so a replica never applies an entry on top of another
history's. The state keeps the last version of each of the last 256 terms. A replica can then judge any position that another
node reports. If it has not come that far yet, it keeps the position and judges it after each entry, before it acknowledges
anything. A first draft judged reports only when they arrived, which would have let a forked shard take writes until the next report.

If every node that saw the lost writes is gone too, no evidence exists, and the shard resumes from the old disks.

## Repair: set the copy aside, and start empty

| Option | Verdict |
|---|---|
| Keep the damaged replica running, and fetch only the bad ranges from a peer | The least traffic. But the ranges must be fetched at one log index, and the replica needs a state in which it votes and cannot apply. |
| Let a snapshot overwrite the damaged copy | The snapshot may come from a deposed primary, and the damaged copy may be the last one. |
| **Keep the copy, with its log, under its own key prefix, and open an empty replica** | Chosen. It changes one row, and the rebuild is the path that a new disk already takes. The same step serves a copy whose history was superseded. |

The price is a whole snapshot of the shard for one bad block. A damaged copy is deleted once the replica has caught up and
[has passed the copy's position](simulated-damage.md). Only an operator deletes a superseded one.

The model checker found that starting again inside a running process is not quite the same as a restart. The connection survives,
so the primary still believes that the replica has its log, and a heartbeat commits entries without comparing logs. A rebuilding
replica therefore takes no commit index from a heartbeat.

## Recovery

The chosen copy becomes the only voter of a new history, as with etcd's `--force-new-cluster`. The ordinary membership change brings
the others back, and the shard takes no writes until they are back. We did not use the same mechanism for bootstrap, because it
would cost a new cluster a snapshot and three membership changes for every shard.

Three counters outlive the lost history, and each would have caused a silent fault:

- **Versions** are in clients' tokens. The new history starts above the clock and above every version that any node reports.
- **Ids** from `OBJ.ADD` must never be handed out twice.
- **Sequence numbers of inverse writes** are in other shards. A recovered sender would reuse numbers, and its inverse writes would be
  dropped as duplicates. A recovered receiver would wait for ever for numbers that the sender has deleted. So the sender's numbers
  jump, and each delivery says which numbers will never come again. A waiting write also keeps its first number, because
  [the damage trials](damage-trials.md) showed that an old copy otherwise undid newer writes on shards that had lost nothing.

A recovery applies the copy's whole log, because its end may hold acknowledged writes. If the copy is a deposed primary's, its end may
also hold a write that was later refused. That is one reason why only an operator may order it.

## What was left

- An error that every replica would meet alike, such as an entry that does not decode, now stops the node and changes nothing. So a
  bad entry stops every voter until a fixed program is installed, which is better than losing the data.
- While all voters have just restarted and one of them is rebuilding, the shard commits nothing until that one has its snapshot.
