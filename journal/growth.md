# Growing from one process to five regions

## The problem

[Reconfiguration](reconfiguration.md) could add and remove nodes. But the regions, `survive` and `copies` were fixed for a cluster's life, and a standalone
server refused to be reconfigured, so every larger step meant a backup, a restore and an outage. Placement also knew nothing of machines: `liana init` would
put all three voters of a shard on one host.

Moving replicas was the easy part. Each shard's primary already works towards whatever group the cluster config names, by joint consensus, and that handles one
voter becoming three, or five, with no change. The hard part was everything that had been *computed from* the number of regions.

| What depended on the first cluster file | What we did |
|---|---|
| Each shard's first group, which an empty replica assumes and the cluster's fingerprint covers | A shard's placement records its first group when it first moves. Keeping the first file's inputs instead would have tied the format to the placement algorithm, and to addresses, which change. |
| The floors in session tokens, one for each first home | Nothing. They are keyed by a grouping of shards that never changes, so the token's layout stayed as it was. |
| The shard to which a `ONCE` key sends an `OBJ.ADD` | See the next section. |

## `ONCE` keys must outlive their homes

The retry of an `OBJ.ADD` must reach the shard that got the first attempt, so the key chose among the shards that the region had at first. For a standalone server, that
is all of them. After growing to five regions, four fifths of the objects that it added would have been homed elsewhere, and Liana's clients always send a key.

We settled this by argument, and built only the last option.

| Option | Why not |
|---|---|
| Choose among the region's present homes. | A retry that straddles a move makes a second object. This is now the planted defect `key-follows-home`. |
| For a while, ask the former shard first, and leave a marker there. | It is exact only with a fence in every shard's log against followers that have an old config, a generation in every write, and a wait of seven minutes in each reconfiguration. |
| Keep the key on its shard for ever, and have that shard forward the add, as a block's coordinator does. | It is exact and needs no clock, but those adds take two round trips between regions for ever. It would be the way to lift the limit below. |
| **Set the shards aside in advance.** The shards are dealt to a *planned* number of regions, five by default. | The existing regions are home to the spare shards, but send no keyed add to them. A new region takes over exactly its own, so no key ever changes its shard or its home. |

The price is that keyed adds use only a fifth of the shards for each region that exists. So a standalone server now has 20 shards, of which keyed adds use four, as before.
A sixth region must take key shards from the others. That never duplicates an object, but some are homed in the wrong region, and the command says how many.

## A new region gets copies first, and homes afterwards

A shard's home is the region of its first target voter. Had a new region been given homes at once, `LOCATE` would have named it, and no follower anywhere would have been
ready, for as long as the copying took, or for ever if the new nodes never started. So a new region is *joining*, which placement treats as drained, until nothing is left to move.

## A former sole voter

A restarted voter counts only in a unanimous vote, because its disk may be old. But a disk from before `survive` was raised says that its leader is the only voter, and
one voter is unanimous. The log position that the config records for each move already kept such a leader from campaigning. It did not keep it from answering reads,
and now does (`former-sole-voter-answers`).

That needs the new config. We started an old copy of a grown standalone server with its old command line. It served the old value, accepted a write, and refused its
peers as strangers. When it rejoined, all 21 shards reported the divergence, and were lost until `liana recover`. Nothing on that machine could have told it otherwise, and waiting for peers
at each start would be a timer that a network partition defeats. So the command and the runbook ask for a new cluster file, and a cluster may never go back to surviving `nothing`.

## No restart for a standalone server

Its tiers already talked over a socket, but on a random loopback port. We considered opening a second listener when the config names one. It is simpler to
listen from the start wherever `--bind` says, on a port that survives a restart, and to let `advertise` change only the addresses in the config. A server on loopback
still needs one restart, but it needs that anyway to turn TLS on.

## Failure domains

Each copy goes to a leader that has least in common with the shard's other copies, counting hosts before zones. Since hosts lie within zones, that greedy choice is also the best one. A replica
stays where it is unless another leader would be strictly better, and evening out the load never brings copies closer. A leader that can give nothing away, such as the only one in its zone,
is not tried again, which keeps the search short.

Refusing to share a loopback address would have ended `liana dev` and every trial on one machine, so there sharing is only avoided.

The test `a_thousand_nodes_in_zones_…` adds a fifth region of 40 leaders and 160 followers, in four zones, to 4,096 shards with two copies. Computing one step took 59 ms on a busy machine, and
the config had 568 KB. Every leader ends with 204 or 205 replicas, no two copies share a zone, and no follower's slots lie on more than four leaders. A new region is laid out on a ring, as
the first ones are. Filling its leaders one after another would have given half of them all of the best ranks, and so all of the misses.

## What the simulator found

One seed in ten goes on to a second run, in which a small cluster goes through two to ten stages, mostly under random faults. The first 460 such runs found nothing. That says less than it
seems, since the simulator follows the runbook: it gives out new cluster files, and moves clients before a region is retired. Each of the two planted defects is caught by
[a story](../testing/sim/tests/stories/growth.rs).

## What growth costs the renders

We ran `USERS=10000 make measure-growth` with `START=dev` for 40 s a step, and from a standalone server with `SPAN=20`. The graph has 92 MiB, each cache holds a quarter of it, each node has one thread, and each region with
clients is offered 2,000 renders/s. `liana verify` ran throughout, and found no violation. No render or write failed, and the first write's token still worked at the end.
**The machine's 32 cores were shared with other work**, and the table gives its load average. Each figure is the worst region's, from one run.

| Step | With delays between regions | Load | From a standalone server, with no delays | Load |
|---|---|---|---|---|
| Nothing changes, in one region and in five | 100%, 100% | 25 to 50 | 100%, 99.995% | 75 to 115 |
| The second region is added | 100% | 25 to 50 | 100% | 115 |
| The third | 100% | 25 to 50 | 100% | 115 |
| `survive region` | 100% | 25 to 50 | **99.658%** | 110 |
| The fourth region | 100% | 25 to 50 | 99.953% | 110 |
| The fifth | 100% | 25 to 50 | 99.995% | 100 |
| `copies 2` | **99.708%** | 30 to 45 | **99.786%** | 65 |
| `copies 1` | 99.965% | 60 to 85 | 100% | 55 |
| The first region is retired | **99.809%** | 100 to 115 | 100% | 45 |

Four figures miss 99.9%. In two earlier runs, at loads of up to 140, even steps in which nothing changed had only 78% to 99.6%, so at first we blamed the machine for all four. Three further trials
of a retirement or of `survive region` alone each had 100%.

**For the second copy that guess was wrong.** Its late renders came in the very seconds of the copying, every time. Each region's only serving leader then sends its whole store to a neighbour, at up to 200 MiB/s and on
the thread that answers misses. With that step alone, in five regions:

| `--snapshot-rate` | Load | Renders on time, in each 22 s trial | The step took |
|---|---|---|---|
| 200 MiB/s, the default | 40 to 60 | 99.962%, 99.145% | 6 to 7 s |
| 200 MiB/s | 80 to 120 | 97.8%, 99.0%, 98.6%, 96.1%, 95.1% | 7 to 9 s |
| 10 MiB/s | 100 | 100%, 99.976% | 14 to 24 s |

So a leader that is short of CPU needs a lower rate, and the runbook says so. We kept the default, because it also decides how long a shard stays under-replicated after a failure. We have not
measured this step on a machine with cores to spare.

In one more trial, three regions of `liana dev` gained two regions and a second copy, and lost a region, with a leader killed during each step. `liana verify` found no violation, and `liana check` no difference.

## Limits

- The number of shards is fixed, so a cluster that began as a standalone server has use for at most 20 leaders in a region for each copy. Its first region is always called `local`.
- A retired region's shards all go to the nearest region, which keeps the floors in tokens meaningful, but is not an even load.
- Where a floor's shards have come to have different homes, a read with an old token can wait for a shard that it need not. It never misses a write.
- During a move, an old replica and its successor may be on one host.
