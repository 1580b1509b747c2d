# A follower on an empty folder decided by its cluster file

**Status: fixed.**

**Found by** an independent test of operations.

**How it showed.** After `reconfigure home`, a restarted follower gave `OBJ.ADD ... HOME a` ids that were homed in b, in 9 of 12 starts. After an upgrade had been finalised, such a follower refused valid commands with `ERR` or `EXECABORT` until a leader answered. Every new pod starts that way.

**Cause.** Commands were parsed, and new ids placed, by the config that the follower had started with. Only writes with `ONCE` waited for a leader.

**Fix.** A leader announces its config before it tells the time. So once a leader has told the time, and no later config is awaited, the config is *confirmed*, with no new message. Until then [the session holds](../../core/follower/src/session/newcomer.rs) each command whose reply a later config could change: one that gets a new id, `LOCATE`, and one that names an unknown region or needs a later format. At its deadline that is `UNAVAILABLE`. A saved config counts for no more than the file.

To hold every command would have been simpler. But `liana status` and the probes must be answered without a leader, and reads are what makes a follower of a large cluster dial.

**Test.** `a_new_follower_gives_ids_that_are_homed_by_the_leaders_config`, which catches *cluster-file-trusted*, and `a_new_follower_neither_places_nor_refuses_by_its_cluster_file`. `operate/restarted_follower_homes_ids_in_other_region.py` and `operate/restarted_follower_denies_finalised_upgrade.py`.

**Cost.** The first such commands after a start wait for a round trip to a leader, and for up to one tick more.

## What is left

Any leader confirms, as promise 7 needs. If that leader has itself missed the change, the follower is where one that was cut off during the change is: an add without `ONCE` that waits for the heal keeps the shard that it was given. Only a check by the shard would end that.
