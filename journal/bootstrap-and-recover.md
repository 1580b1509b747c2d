# `liana bootstrap` and `liana recover`: what an operator sees of a lost shard

Liana used to start a new history whenever a shard's voters were all empty. Three flipped bits could therefore empty a cluster, while `liana status` said "All is well". Now only an operator starts a history. This entry is about the two commands that do so, and [another](histories.md) is about the mechanism.

## The command decides, because only it can see every node

A node cannot tell a first start from the loss of every disk. A command can ask every node, including the followers. Followers matter here: they have no disk, but when all the voters are wiped, they alone know that the shard had data. So both commands take an inventory of every node,
decide in a pure function, and then send requests to the leaders.

The commands use HTTP and not the Redis protocol. A follower reaches the leaders by way of the shards, which are what is broken, and `liana status` already reached every node over HTTP. The follower is asked only for `TOPOLOGY`.

A node may be wiped and restarted between the inventory and the request. A bootstrap request that arrived late would then declare a voter new, when in fact it had lost its data. So each request repeats a random number that the node drew when it started. The alternative was a timeout,
but that needs clocks that agree.

## Signing in without a password

`liana init` stores no password, yet `liana bootstrap --cluster FILE` must work straight after it.

| Option | Verdict |
|---|---|
| Give every node's certificate the admin role | A follower's key, which is on hundreds of machines, could then be used to discard copies. |
| Write an `admin.key` file | It is one more secret, and people copy the whole folder to their nodes. |
| Sign a certificate in memory with `ca.key` | Chosen. Whoever holds `ca.key` can already create a node. |

## When a bootstrap may be repeated

A second `liana bootstrap` completes an interrupted one, but only while no replica has a term or has applied an entry. After that, a shard that the first command never reached looks exactly like a shard that was wiped, so it is left to `liana recover --empty`.

`liana dev` and a standalone `liana serve` know more, because they created the data folder. They first write a `bootstrap-pending` file, and delete it once the history is synced. The standalone server accepts no client before that. We rejected the rule "bootstrap if the store is empty",
because that rule was the original defect.

## Which copy to recommend

Our first guess was the copy with the highest version, and that is wrong. Voters that return with old disks commit an empty entry with today's time before anyone tells them of the loss, so the copy that lacks the most has the highest version. After a divergence, the command compares log
indexes instead. Both branches share a prefix, so the longer branch served for longer. When nothing has diverged, it uses Raft's own rule for the most up-to-date log.

A damaged copy's unreadable rows may be of any age, while a lagging copy lacks only the newest writes. So the command prefers an intact copy if that copy is within a minute of the most advanced one. That minute is a judgment and not a measurement, which is why the listing shows every copy and what it would lose.

The command also prints the span of time whose writes a copy would lose. At first that span began where two branches diverged. When we tried it by hand, it said that the learner, which had every write, would lose "up to 5.4 s" of them. That was the age of the old disks, and all that the learner lacked was one empty entry. With disks from last month it would have
said a month. But two branches need the same voters, so one branch ends before the other begins. A copy is now said to lack only what came after its own last entry, or what lies between the end of one of its terms and the latest position that any node has seen.
The span counts time and not writes, because no surviving node knows how many of the lost entries were writes.

The first version printed the unreadable ranges from the inventory, and then dropped whatever was unreadable. But the scrub keeps running, and the recovery reads rows that nothing has read before, so it could drop more than it had announced. We wrote code to report the additional loss afterwards, and
threw it away. The request now names the damage that the operator accepted, and the node declines the request if it finds more.

## Repairing inverses

When one side of a link is missing, nothing says whether that side lost an add or the other side lost a delete. `liana check --repair` adds the link again. A link that wrongly comes back can be deleted once more, but a link that is wrongly deleted cannot be found.

## What we left out

- `liana recover` has no offline mode. A damaged standalone server keeps running and serves its intact shards, so one code path is enough.
- `check`, `backup` and `export` learn of a loss from the nodes' status. A client gets `UNAVAILABLE` both for a lost shard and during a failover.

## Following the runbook as a newcomer

We ran the runbook's cases by hand, for a cluster and for a standalone server, and read only what the commands printed. Every step worked, but these things misled us:

| What we saw | Now |
|---|---|
| A standalone server had lost a shard because of "a majority of the voters". | It says that the data on disk is damaged, missing or out of date. |
| One node was listed as empty, and in the next line as holding the recommended copy. | Only voters with no copy at all are listed as empty. |
| `--all --accept-loss` said "There is nothing to do" while two voters of three were down. | It says which shards have no primary, and to start the voters. |
| After a lost manifest, a recovery would lose "possibly any other part", though no part had been named. | It loses "an unknown number of rows, perhaps none". |
| With no copy of any shard left, the suggested command started only shard 0. | It suggests `--all`. |
| The runbook never said that the nodes must be running, or how to name a follower. | Its first lines say both. |
