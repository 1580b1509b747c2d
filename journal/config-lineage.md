# Configs, repairs and recoveries name what they descend from

## The problem

Three open bugs had one shape. Something was compared by a number that only counts, and a lost history uses the numbers again.

| What | Compared by | What went wrong |
|---|---|---|
| Cluster configs | The epoch | [A follower kept a lost config](bugs/recovered-catalog-reuses-epochs.md), and [a catalog on old disks overlooked one](bugs/old-catalog-overlooks-followers-config.md). |
| Shards that need `liana check --repair` | A list that the recovery had to write | [`NX` misjudged 207 of 800 links](bugs/nx-misjudges-one-sided-link.md) where it could not. |
| Histories | A count of recoveries | [A branch that was recovered twice superseded its sibling](bugs/repeated-recovery-supersedes-sibling.md). |

Each had been patched two or three times, and each patch had left a condition: a silent leader, a second recovery of the same disks, a catalog that was down.
The options below that are called "not built" were rejected by reading. None of them has a commit.

## Configs

The catalog writes into each config [the position at which it commits it](../core/model/src/cluster/lineage.rs): its history, its primary's nonce, the entry and the version.

- The history orders configs before the epoch does, so a recovery's first config supersedes every lost one, whoever was silent.
- The position is evidence like any other. Whoever has the config shows it to the catalog, and the existing rules call the loss. That needed no new rule in the roll call.

| Option | Result |
|---|---|
| Skip 100,000 epochs, as format 12 does | The same disks, recovered twice, skip to the same epoch. It also needs to know who was silent, and a controller that skips later. |
| Take the epoch from the clock at a recovery | Not built. A term is its epoch times 10^9, so epochs could count only seconds, and a wrong clock would decide. |
| Order by history and epoch, on every node | The first sketch, and not built. A leader's epoch could then fall. But the shards' logs have their members and eras from it, so a group would wait for an epoch that had gone. And restored first leaders that were recovered while cut off would have overruled the cluster that had outgrown them. |
| Stamp the history only once every leader has been heard | Not built. The controller changes the config as soon as a leader is away, so the stamp or a collision comes anyway. |
| **The same order, but a leader carries an overlooked config over** | Chosen. |

A leader that is offered a later history with no higher epoch gives its own config that history and the next epoch, and the gossip spreads it. So leaders' epochs only rise, and nothing that goes by them had to change.
If that would undo a node, a removal, a finalising or a finished move of the recovered cluster, the leader stops and says why. We had thought that a leader must never stop, since it could not tell a recovered config from that of restored first leaders. With the history it can.
A leader that the recovered config does not name keeps running, since it may be the recovered nodes that are out of date.

A wrong guess: the catalog was to accept a change only if its base had the stored position. But `liana reconfigure add` wrote the config that it had *proposed* into the new node's file, with the position of the one before. Every command through that follower would have been a conflict.
So the catalog compares the history and the epoch, and the command now writes the committed config.

## Repairs

The config [names the histories that the last repair covered](../core/model/src/cluster/repairs.rs), and any other recovered history is doubtful. A late or lost config can then only refuse too much.

The follower must know whether a history is a shard's first, or was recovered before the upgrade and may long have been repaired.

| Option | Result |
|---|---|
| Record every shard's history at the finalising and at the bootstrap | Not built. A new cluster has epoch 0, which the bootstrap and many tools rely on. |
| The shard refuses by a flag in its own state | Not built. A block's part must be applied once another shard has decided the block. |
| A new event on the stream | Not built. The siblings needed the same bit among leaders. |
| **Set bit 52 of the id of a history that a recovery begins** | Chosen. Every message that names a history has it, and ids from before the upgrade do not. |

The check has moved from the session to the moment at which the write is sent. A write is sent only once each of its shards has a live stream, so the follower then knows their histories, even just after its start.

## Siblings

A recovered history [stores the list of those that its operator was shown](../core/lineage/src/superseded.rs), with the lists of their copies. [This had been rejected](two-branches.md#siblings) because every message would have to carry the list. None does: a replica that has something to lose asks once, which costs one round trip after a recovery.

## What stays

Nodes of format 12's release rely on the skip and on the list of recoveries, so [a recovery in that format](../core/model/src/cluster/aftermath.rs) still makes both, and siblings are told by their counts. All of that can be deleted when no node serves in format 12, except the catalog's rule for a skipped epoch, which old logs need.

## What is left

- A config that is carried over undoes the recovered cluster's other changes, such as a setting or a drain. Format 12 did the same whenever the lost epoch was higher. [They are now kept](bugs/lost-config-undoes-settings.md).
- A block that was decided before a recovery delivers its part afterwards, and an `NX` in it goes by what the recovered shard has. Its client was told `UNKNOWN`. A decided block cannot be refused, and the result is that of a history in which the accepted loss took both sides of the link. [Each side now judges for itself](bugs/late-part-misjudges-one-sided-link.md).
