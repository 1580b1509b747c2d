# Recorded slots, and seats for autoscaling

## The problem

[The owners of slots](fan-out.md#moving-only-one-followers-slots) were computed from each config: pair the first followers with the leaders by position, and replay every later addition and removal. That had two faults.

- **A change of leaders moved nearly everything.** Replacing one leader of eight moved 88% of the slots, and hits fell from 100% to 13%.
- **Followers could not be autoscaled.** Each needed an operator's command and a new name, and got its whole share before it had ever run. After 16,384 names a change of config stalled hits for up to 2.8 s, and no leader could be added.

## The owners are recorded

Each run of slots has an owner and an *heir*. A change picks the heirs once, by the old rules for one follower, and the controller then hands slots over to them. This is how shards move too.

- **Without heirs**, each step would have to derive the goal from a half-finished state. We could not make that stable on paper while a follower changes its cell.
- **Without any record**, followers could share out the vacant seats' slots by rendezvous hashing, as clients do for a follower that is down. That needs no catalog. But it scatters thousands of ranges into `CLUSTER SLOTS`, and does nothing for a change of leaders.

**We guessed that the old rules would behave the same on a record, and they did not.** A replay kept each share in the order in which it had grown, so a newcomer took back the latest fragments. A record is sorted, so each
replacement left more of them, and the test of ten ranges for each follower failed with 122. A newcomer now takes the shortest runs first.

**A follower that restarts keeps its slots.** We meant to take them away and give them back slowly, since it is cold. But they would be as cold at whoever took them, so every item would be missed twice. Only a follower that has been gone for long starts again from nothing.

**A follower counts as warm while it keeps up.** Its hit rate would be the obvious measure, but the rate that it should reach depends on the application. So it gains a step every four seconds, unless its misses take as long as a hedge waits.

Replacing one leader of eight now moves no slot, and hits stay at 100%. With 16,384 past names, the first `CLUSTER SLOTS` after a change delays a hit by under 1 ms. Each is one run of its script in `testing/defects/scale`.

## Gathering after balancing

Computed owners followed the first copies. Recorded ones stay put, so balancing left some followers with more leaders than the four that the test of a thousand nodes allows. We guessed that the test merely lacked the slot keeper, but that looks only at cells.

| When a fifth region has joined, in each region of 160 followers | Followers with five or six leaders | Slots that move, of 16,384 |
|---|---|---|
| The keeper alone | 2 to 5 | 96 to 140 |
| With gathering | 0 | 103 to 149 |

So the config that ends a round of balancing names new heirs: such a follower exchanges its smallest group of slots with another follower of its cell. It is a best effort, since a region with few followers has no partner to offer.
We rejected gathering at each of the keeper's steps, because a follower's removal would then move other slots than its own. Pairing everyone anew is what moved 88% of the slots.

## Seats

A seat is a follower that the config names in advance, and that is expected to run only while it has slots. So there is no state besides the owners, and starting and stopping adds nothing to the config.

We rejected the more flexible design, in which a process claims any free seat and reports its address.

- A stolen key could then send its share of the clients to any address, and a seat's id would change its name, which nodes with different configs would disagree on.
- A certificate names its hosts when it is issued, so clients could not verify a reported address anyway.

The price is that each seat needs a stable name in DNS, and that the autoscaler must give each process its own seat. A StatefulSet does both.

Names that `liana reconfigure` has removed still stay in the config. They are no longer replayed, and leaders may use names beyond the 16,384th.
