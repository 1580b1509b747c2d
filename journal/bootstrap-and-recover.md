# What an operator sees of a lost shard

Liana used to start a history whenever its voters were empty. Three flipped bits therefore emptied a cluster, and
`liana status` said "All is well". Now only an operator starts a history. This entry is about the two commands that do so.

## The command decides, because only it can see every node

A node cannot tell a first start from total amnesia. A command can ask every node, followers included, and followers matter: they
have no disk, but they are the only witnesses when all the voters are wiped. So both commands take an inventory of every node,
decide in a pure function, and send orders.

They use HTTP and not the Redis protocol. A follower's path to the leaders runs through the shards, which are the thing that is
broken, and `liana status` already reached every node this way. The follower is asked only for `TOPOLOGY`.

Between the inventory and the order, a node may be wiped and restarted. A bootstrap order that arrived late would then declare an
amnesiac voter new. So each order repeats a random number that the node drew at its start. A timeout would have been the other way,
but it needs clocks that agree.

## Signing in without a password

`liana init` keeps no password, yet `liana bootstrap --cluster FILE` must work just after it.

| Option | Why not, or why |
|---|---|
| Give every node's certificate the admin role | A follower's key, which is on hundreds of machines, could then discard copies. |
| Write an `admin.key` file | It is one more secret, and people copy the whole folder to their nodes. |
| Sign a certificate in memory with `ca.key` | Chosen. Whoever holds `ca.key` can already make a node. |

## When a bootstrap may be repeated

A second `liana bootstrap` finishes the first only while no replica has a term or has applied an entry. After that, a shard that was never reached
looks exactly like one that was wiped, and so it is left to `liana recover --empty`.

`liana dev` and a lone `liana serve` know more, because they made the folder. They write a `bootstrap-pending` file first and delete it
once the history is synced. The lone server accepts no client before that. The rule "bootstrap if the store is empty" was rejected,
because it is the old defect.

## Which copy to recommend

The highest version was the first guess, and it is wrong. Voters that return with old disks write a tick with today's time before
anyone tells them of the loss, so the copy that lacks the most has the highest version. After a divergence, the command compares log
indexes instead: both branches share a prefix, so the longer one served for longer. Otherwise it uses Raft's own rule.

Unreadable rows may be of any age, while a lagging copy lacks only the newest writes. So an intact copy is preferred if it is within a minute of the
furthest. That minute is a judgment and not a measurement, which is why the listing shows every copy and its cost.

The span of time that a copy would lose first ran from the point where two branches parted. By hand, that said that the learner, which had
every write, would lose "up to 5.4 s" of them: the age of the old disks, for the sake of one tick. With disks from last month it would have
said a month. But two branches need the same voters, so one ends before the other begins, and a copy now lacks only what came after its own
last entry, or what lies between the end of one of its terms and the witness. The span counts time and not writes, because nothing that survives knows how many of the lost entries were writes.

The first version printed the unreadable ranges from the inventory, and then dropped whatever was unreadable. But the scrub goes on, and the
recovery reads rows that nothing has read before, so it could drop more than it had announced. Reporting the rest afterwards was written and
thrown away. The order now names the damage that the operator accepted, and the node declines if it finds more.

## Repairing inverses

When one side of a link is missing, nothing says whether it lost an add or the other side lost a delete. `liana check --repair` adds
the link again, because a link that comes back can be deleted once more, and one that is deleted cannot be found.

## What was left out

- `liana recover` has no offline mode. A damaged lone server keeps running and serves its intact shards, so one code path is enough.
- `check`, `backup` and `export` learn of a loss from the nodes' status. To a client, a lost shard and a failover both say `UNAVAILABLE`.

## Following the runbook as a newcomer

We ran the runbook's cases by hand, for a cluster and for a lone server, and read only what the commands printed. Every step worked, but these things misled us:

| What we saw | Now |
|---|---|
| A lone server had lost a shard because of "a majority of the voters". | It says that the data on disk is damaged, missing or out of date. |
| One node was listed as empty, and in the next line as holding the recommended copy. | Only voters with no copy at all are listed so. |
| `--all --accept-loss` said "There is nothing to do" while two voters of three were down. | It says which shards have no primary, and to start the voters. |
| After a lost manifest, a recovery would lose "possibly any other part", though no part had been named. | It loses "an unknown number of rows, perhaps none". |
| With no copy of any shard left, the suggested command started only shard 0. | It suggests `--all`. |
| The runbook never said that the nodes must be running, or how to name a follower. | Its first lines do. |
