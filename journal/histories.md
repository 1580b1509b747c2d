# Telling a shard that lost its data from a new one

This entry explains why each shard has a *history* with a random id, and why only an operator can start one.

## The problem

Small disk damage became total loss, and the cluster then reported itself healthy. One flipped bit on each of three leaders, in three different shards,
removed 4,000 of 4,000 objects. Three of our decisions combined to do that:

1. Any damage made a node discard its whole store.
2. An empty voter looked the same as a new one. [That had been a deliberate simplification](recovering-voters.md), so that a cluster's first start needed no
   protocol of its own.
3. Nothing identified the history that a version belonged to. Voters that all returned with old disks elected a primary for the same term again, and
   followers resumed their streams on top of cached writes that no replica had any longer.

Each decision was safe while only a minority of the disks failed, and every test stayed within that assumption. The first decision turned a minority fault
on each of three nodes into a majority fault on every shard, and the other two decisions hid the result.

## Telling a loss from a first start

A replica that is empty, that has found damage, or that finds synced writes missing is marked on its disk as *rebuilding*. The mark stays until the replica
applies an entry that was proposed after it started. `liana bootstrap` is the only other way to clear the mark.

The existing rule counts a restarted voter only when all voters agree, which is safe if a majority forgot nothing. The new rule adds that the voters that
are not rebuilding must be a majority, because otherwise we know that this assumption is false.

We considered letting one intact voter of three rebuild the other two, at least when it had been the primary. But that voter cannot know whether the other
two elected a new primary and committed more entries before they lost their disks. So the shard counts as lost and refuses to serve, and the operator decides. The
shard does not remember that it was lost. A disk that was merely not mounted can come back, and the shard then resumes by itself.

**Our first design was wrong.** It forbade a rebuilding replica to campaign. But such a replica can have the longest log, and it then refuses its vote to every
other candidate, while after a restart every vote is needed. Our reasoning and [the model checker](model-checking.md) found that deadlock independently. A rebuilding
replica may now campaign, since a unanimous vote shows that its log covers every other log.

**The new rule caused another deadlock.** One seed in 90,000 wiped the disks of two learners just as a membership change made them voters. The new set of voters then
had no intact majority, so the shard counted as lost, although the outgoing voters held every entry. During a membership change, the rule now applies to the
outgoing voters, until an entry ends the change. The primary proposes that entry only after the new voters have answered.

## Noticing that the voters went back to old disks

No voter can tell that its own disk is old. But a learner or a follower has usually seen a later position in the shard's log, which is evidence of the loss.
The question was how a replica can tell whether a reported position belongs to its own log.

| Option | Verdict |
|---|---|
| Compare the term and the index | Not enough. We started a cluster twice from one copy of its disks, and both runs were in term 2, with different data. |
| Add a random amount to each new term, so that Raft's own log matching finds the fork | This needs no new field. But two simultaneous candidates would no longer share a term, so the loser would depose the winner and cause another election. Rejected without building it. |
| Carry a nonce beside every term in Raft's messages | This would mean changing the log matching inside raft-rs. |
| Verify each replica's position once in each term, before it accepts entries | This adds a round trip to every failover. |
| **Put a nonce in each entry, and keep a failover log in the shard's state** | Chosen. Raft is untouched, and the cost is about 10 bytes for each entry. |

Each entry carries the nonce of its term and the nonce of the entry before it, so a replica never applies an entry on top of an entry from another history. The
failover log holds the last version of each of the last 256 terms. With it, a replica can check any position that another node reports.

If the replica has not reached that position yet, it keeps the position, and checks it again after each entry, before it acknowledges anything. A first draft
checked each report only when it arrived. That would have let a forked shard accept writes until the next report.

If every node that saw the lost writes is gone too, no evidence exists, and the shard resumes from the old disks.

## Repairing a damaged replica

| Option | Verdict |
|---|---|
| Keep the damaged replica running, and fetch only the bad ranges of keys from a peer | This causes the least traffic. But all the ranges must be fetched at one log index, and the replica would need a new state, in which it votes but cannot apply entries. |
| Let a snapshot overwrite the damaged copy | The snapshot may come from a deposed primary, and the damaged copy may be the last copy of some writes. |
| **Quarantine the copy, with its log, under its own key prefix, and open an empty replica** | Chosen. It changes only one row, and the rebuild takes the same path as a new disk does. The same step serves for a copy whose history a recovery has superseded. |

The price is that one bad block costs a snapshot of the whole shard. A damaged copy is deleted once the new replica has caught up and
[has passed the copy's position](simulated-damage.md). Only an operator deletes a superseded copy.

The model checker found that opening an empty replica inside a running process is not quite the same as a restart. The node's connections survive, so the primary
still believes that the replica has its old log, and a Raft heartbeat commits entries without comparing logs. A rebuilding replica therefore ignores the commit
index in a heartbeat.

## Recovering a lost shard

With `liana recover`, the operator chooses a copy, and that copy becomes the only voter of a new history, as with etcd's `--force-new-cluster`. An ordinary
membership change brings the other voters back, and the shard accepts no writes until they are back. We did not use the same mechanism to bootstrap a new cluster,
because it would cost a snapshot and three membership changes for every shard.

Three counters have values that outlive the lost history. Each would have caused a silent fault if it had simply continued from the chosen copy:

- **Versions** are in the tokens that clients hold. So the new history starts above the clock, and above every version that any node reports.
- **Ids** from `OBJ.ADD` must never be handed out twice.
- **Sequence numbers of inverse writes** are stored in other shards. A recovered shard would reuse numbers as a sender, and its inverse writes would be
  dropped as duplicates. As a receiver, it would wait for ever for numbers that the sender has already deleted. So a recovered sender skips ahead in its
  numbers, and each delivery says which numbers will never be sent again. An inverse write that is waiting in the outbox also keeps its original number, because
  [the damage trials](damage-trials.md) showed that an old copy otherwise undid newer writes on shards that had lost nothing.

A recovery applies the copy's whole log, because the end of the log may hold acknowledged writes. If the copy is a deposed primary's, the end may also hold a
write that was later refused. That is one reason why only an operator may order a recovery.

## Limits that remain

- An error that every replica would meet alike, such as an entry that does not decode, now stops the node and changes nothing on its disk. So a bad entry
  stops every voter until a fixed program is installed, which is better than losing the data.
- While all voters have just restarted and one of them is rebuilding, the shard commits nothing until that voter has received its snapshot.
