# Two branches with acknowledged writes stop the shard

## The problem

A shard can come to have two branches in two ways. Former voters return on old machines and [fork](bugs/former-voters-elect.md), or two operators recover it without knowing of each other. In both, a date chose which branch went on,
and the other's writes vanished with only a line in a log. Two stories showed that: [lost writes with fast dates passed for a fork](bugs/loss-passes-for-fork.md), and [a late order superseded a working recovery](bugs/late-order-reaches-uninformed-node.md).

We had called the first one impossible, because a loss and a fork can leave the same disks. The wrong guess was that they need different answers. A client was told of a missing write in both, and promise 9 demands a refusal in both.

## Forks

| Option | Result |
|---|---|
| Tell a loss from a fork by dates (commit d155d02d) | Each witness needed its own rule: the age of each copy's version, whether a learner's branch had committed in the last 10 s, and when a departed voter may stop showing its copy. Each rule had a bug of its own, and one false refusal and one silent loss remained. |
| Stop for every fork | Not built. It is the simplest, but an idle group commits entries too, so one restored machine would stop all of its shards with nothing lost. |
| After the rebuild, look for the copy's last change in the feed | A sketch of four lines passed the story. It is silent once the feed has been trimmed, during the rebuild, and on a node that no longer holds the shard. |
| **Take the position of the copy's last write as evidence** | Chosen. |

The counters of the feed say at which version a copy last changed, whatever the feed retains, and the failover log says which primary wrote that. [That position](../core/store/src/replica/recovery/forks.rs) travels in the replica's
ordinary status, and is judged like any other. So the rule needed no new message or row, and the three rules above were deleted. A copy that is damaged, or has a write in the end of its log, cannot show that it is idle, and stops the shard.

A follower has no copy. It remembers the highest version that it has written to each shard, and a fork that includes it is a loss. It cannot know of other followers' writes, so for it alone the dates remain, as a further reason to stop.

## Siblings

| Option | Result |
|---|---|
| A node declines an order unless it reaches every leader | No shard could be recovered while a leader was away. Two stories failed. |
| Decide recoveries in the catalog | Not built. The catalog is often lost with the same disks. |
| Each history lists those that its operator saw | Not built then. It is exact, but we thought that every message would have to carry the list. [Format 13 has it](config-lineage.md#siblings). |
| **The lowest byte of a history's id counts its recoveries** | Chosen. The id moves by under 256 µs, so it is still a date. |

A later history that counts no more recoveries is a *sibling*. A replica [refuses it](../core/store/src/replica/recovery/siblings.rs) if most voters may have joined its own. Refusing was not enough:

- The sibling's sole voter answered `FRESH` reads without the other's writes. So a history answers nothing until its voters have joined. That costs the reads during the rebuild after each recovery.
- If a voter has been wiped, both siblings can have a majority. So the refusal is sent to the other, which stops too.
- The next recovery counted on from the latest date, which may have the lower count, and so made another sibling. It now counts on from the highest count.
- `liana recover` recommended the latest history, and listed no loss for it. It now compares siblings by their changes.

[A model](../testing/model-check/src/siblings.rs) finds a violation without the refusal, without the wait, and without the highest count. An abandoned sibling needs no command of its own: one more recovery supersedes it, and `--discard` deletes it.

## Restores that nothing shows

Old disks with no witness look like a power cut, so only the operator can say what has happened. `liana recover --restored` could have promoted a working replica directly, but writes that were acknowledged between the listing and the
promotion would have been lost. It stops the shards on every leader first, and they are then lost like any other.

The first version, commit c194f2a5, was a trap for restored first leaders that were cut off. Their operator saw a whole cluster, and after the heal the new history superseded the present voters'. A recovery starts above every term that it knows of, so
the present voters now refuse a history whose terms are of an era before their own, as they do a sibling.

## What is left

- A fork without a write still stops the shard if its clocks were from before the move, since the config then does not take it for a fork.
- A leader of format 10's release [neither counts recoveries nor refuses a sibling](unfinalised-safety.md).
- A fork's change of the cluster config is no client's write, so its copy counts as idle. A purge that had deleted nothing yet did too, since the feed does not show it. The copy's unfinished purges are now read as well, and so are [its link types](bugs/forked-catalog-drops-link-type.md).
