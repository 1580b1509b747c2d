# A follower on an empty folder decided by its cluster file

**Status: fixed.**

**Found by** an independent test of operations.

**How it showed.** After `reconfigure home`, a restarted follower gave `OBJ.ADD ... HOME a` ids that were homed in b, in 9 of 12 starts. After an upgrade had been finalised, such a follower refused valid commands with `ERR` or `EXECABORT` until a leader answered. Every new pod starts that way.

**Cause.** Commands were parsed, and new ids placed, by the config that the follower had started with. Only writes with `ONCE` waited for a leader.

**Fix.** A leader announces its config before it tells the time. So once a leader has told the time, and no later config is awaited, the config is *confirmed*, with no new message. Until then [the session holds](../../core/follower/src/session/newcomer.rs) each command whose reply a later config could change: one that gets a new id, `LOCATE`, and one that names an unknown region or needs a later format. At its deadline that is `UNAVAILABLE`. A saved config counts for no more than the file.

To hold every command would have been simpler. But `liana status` and the probes must be answered without a leader, and reads are what makes a follower of a large cluster dial.

**Test.** `a_new_follower_gives_ids_that_are_homed_by_the_leaders_config`, which catches *cluster-file-trusted*, and `a_new_follower_neither_places_nor_refuses_by_its_cluster_file`. `operate/restarted_follower_homes_ids_in_other_region.py` and `operate/restarted_follower_denies_finalised_upgrade.py`.

**Cost.** The first such commands after a start wait for a round trip to a leader, and for up to one tick more.

## A leader that has missed the change too

Any leader confirms, as promise 7 needs. If that leader has itself missed the change, the follower is where one that was cut off during the change is. After the heal it finds the shard's new primary before gossip brings it the config, and its adds got ids that were homed elsewhere.
That was suspected by reading, and then shown in the simulator.

**Fix.** The follower sees that the primary is away from the home that it has assumed, but cannot tell that from a failover. So it then sends the write as `ProposeIfHomed`, with [its assumption](../../core/protocol/src/peer/assumed_homes.rs). Each leader on the way, the primary's included, refuses it if a later config gives the shard another home.
The follower tries again until it has that config too, and then answers `UNAVAILABLE`. The client's retry is placed anew. The message stores nothing, so it goes to any leader that knows format 14.

| Option, none of them built | Why not |
|---|---|
| The shard checks the home as it applies the write. | Replicas adopt configs at different entries. |
| A leader refuses new ids from any peer that has announced an earlier config. | A worker can forward a write after its node has announced the later one, and every change would hold up adds. |
| The follower waits for the catalog, or for the primary's own leader. | Adds would then need those in every failover. |
| The follower places the write again by itself. | A block's coordinator, and so its order among its connection's writes, can depend on the placement. |

**Test.** `a_follower_whose_leader_has_missed_a_change_gives_no_id_that_is_homed_elsewhere`, for new and running followers, with and without `ONCE`. It catches *outdated-homes-trusted*.

**Cost.** An add without a key now allocates its list of homes too. One that waits in its follower from before a change of its shard's home until the primary has moved gets `UNAVAILABLE`, where it was made.

**What is left.** Until the primary has moved, the change is still under way, and a follower that lacks the config can give an id on that shard. The first reproduction stopped there, and still does so. `LOCATE` at a follower that is cut off names the old home, like any stale read.
