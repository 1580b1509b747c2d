# A drained region to which no shard would return took adds

**Status: fixed.**

**How it showed.** In `drain_misplaces_new_objects.py`, c gave away all of its homes, and so refused adds. Once it was drained it took them again, and they were homed elsewhere for good.

**Cause.** [The refusal](add-through-region-without-shards.md) spared every drained region.

**Fix.** It spares a region [to which a shard will return](undrain-refuses-adds.md). So a drain changes nothing about which adds are taken. The simulator allows the refusal by the same rule.

**Test.** `a_region_takes_new_ids_while_a_shard_will_return_to_it_whether_or_not_it_is_drained` fails with the old rule.

**Cost.** A drained region whose homes are then given away refuses adds, as any other does. A retired region still takes them until its clients have left, since it can be no object's home.
