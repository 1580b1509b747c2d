# Forgetting a node without losing its evidence

## The problem

Restarted voters may be on old disks, so they wait for every node that may have seen a later write. Seats come and go, so they cannot all be waited for, and we had skipped those that the config showed as vacant.
That lost a write whenever a seat had seen it before the config showed the seat as taken, and was then cut off.

## Options

| Option | Result |
|---|---|
| Wait for every seat | No cluster with a spare seat could start after a power cut. |
| A seat says farewell, and one that falls silent is recorded (built in 41e35b1c) | It left the first seconds uncovered. A killed seat held up every later reboot, and so did a stopped one whose leader had restarted. |
| Each leader records on its disk which seats it has served | That goes back with the disk. The config also survives in the records, the cluster files and the followers. |
| The config admits a seat before it is served, and records floors before it drops one | Chosen. |

## The design

[Two steps each way](../core/model/src/cluster/absentees.rs): mute, then forget with floors; recall, then unmute. Between the two steps the node is awaited and told nothing, so a restart at any moment is safe.

A floor is the furthest position that any replica reports, in answers to questions that were asked after every leader had confirmed the muting. One round would not do, since a leader that confirms late may have passed on an outcome that the primary's earlier answer lacks.
The store treats a floor as it does a follower's position, so no rule of consensus is new. With floors it does not matter whether a seat has stopped, so the farewell is deleted.

Our first sketch hid a muted node's connection from the workers. That deadlocks: a reboot between the two steps waits for a node that it cannot hear. So a muted follower still answers roll calls, and only its requests are dropped.

**Cost.** A seat is served a second or two after its start, and not at all while the catalog is out of reach. Each seat that stops rewrites one position for each shard in the config.

A muted node is still sent the config, so it can be the only witness of a config, though of no write to the graph.

## Any node, by the operator's choice

Six of eight ordinary double faults needed an operator: one dead node, and later a reboot or a pause of others. `--forget-after` takes any node through the same steps. A follower needs nothing more. A leader also has votes, and restarted voters must be unanimous.

| Option for a leader's vote | Result |
|---|---|
| Unanimity leaves it out after a deadline | [The model](../testing/model-check/src/lapse.rs) loses a write with one old disk of three, or two of five. The write is on the old disk and on the voter that is left out. |
| It is excused automatically | An excuse cannot be undone, so every partition would use up a leader. |
| It becomes a learner, by an ordinary change of members | Chosen. The model keeps every write with one old disk of three, or two of five, at every step out and back. A commit needs as many disks as before. |

So the lapse is a rule of placement, and consensus has only one new rule: a muted leader is told nothing of a shard in which it has no vote. It is told of the others until its vote is gone, so a second fault during the lapse finds it usable.
The floors are taken after that. If the remaining voters would have a majority in one region, that region gives up votes too, so that a commit still needs two regions.

The default stays off, because two voters stop when either does, and because a disk from the time of the absence does not know of the return.
A seat is forgotten only while every leader answers. With the setting we do not wait for that, since in a large fleet some leader is always down; that leader could pass a later write on, which the manual lists.
