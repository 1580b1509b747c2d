# An add through a region without shards was homed in another

**How it showed.** After `liana reconfigure home` had moved every shard out of a region, a plain `OBJ.ADD` through that region was homed elsewhere for good (`add_through_region_without_shards_is_homed_elsewhere.py`).

**Cause.** [The refusal](home-without-shards.md) covered only an explicit `HOME`.

**Fix.** It now covers the default too, unless the region is drained or still being added. The new id then goes to one of the region's key shards, which are away only until that ends. The simulator allows this one refusal, if the follower's own config calls for it.
Its model took an empty placement for one that uses up the key, which failed a seed, and no longer does.

**Failed attempt.** The first fix refused in a drained region too. That stopped every new post of that region's clients, although the runbook promises that it goes on serving.

**Tests.** `a_region_without_shards_is_refused_as_a_home_but_a_retry_gets_its_first_id`, and `a_drained_region_takes_new_objects_which_are_homed_there_once_it_is_undrained`, which fails with the first fix.

**Cost.** A region that has given away all of its homes, or never had one, takes no plain `OBJ.ADD` or `OBJ.NEWID`. `HOME` with another region, and `NEAR`, still work there. Refusing the move that empties a region would not have covered a cluster with fewer shards than regions.

**Review.** Four regions pipelined 3,060 keyed adds and blocks with new ids, and retried old ones, through two drains, their ends and a new region, with a leader killed in each. Each was made once, and every retry got its first ids.
A region that stands in for a drained one [put its own new objects on the drained region's shards](stand-in-adds-to-shards-that-leave.md), which is now fixed.

**Found later.**

- [A drained region's new objects went to a key shard that it had given away](drained-region-adds-to-shard-given-away.md)
