# A repair brought deleted links back after a load, an earlier recovery or a new type

**It is fixed in format 14.**

**Found by** an independent test of the operator's tools, in [the fix for lost deletes](repair-revives-link-whose-delete-survives.md). Its tests had all used a new cluster.

**How it showed.** `liana check --repair` exited with 0, and had brought back 49 to 100 of 100 deleted links. In each case it had given up on evidence that was good.

| After | Cause | Fix |
|---|---|---|
| Any bulk load or restore | It compared the two copies' last load commands, and a finished load leaves shard 0 with another than the rest. | It compares the last loads that they have opened. |
| An earlier recovery and repair, with no delivery since | The cursor was from an earlier history. | A survivor keeps the ends of the last eight earlier ones. If one of those had the delivery, the ordering copy is the later. |
| An earlier repair, for a type that was defined since | It trusted a once-recovered shard only for the types that the last repair had named. | A repair records the highest type number, and followers and the tool share one rule for which types it has seen. |

**Not chosen.** To take every cursor of an earlier history for the older copy. Both disks may be from between that recovery and its repair, and the repair would then delete a link that only the other shard has. So a delivery that the earlier recovery had lost still shows nothing, and the link is kept.

**Tests.** `so_it_does_after_a_bulk_load_and_an_earlier_repair_and_for_a_type_that_is_newer_than_that`, which fails with the old program, and a script for each row: `repair_revives_links_after_any_bulk_load.py`, `repair_revives_links_after_second_recovery.py` and `repair_revives_link_of_type_newer_than_last_repair.py`.

**Cost.** A number in the cluster config, and a longer row in a shard that has been recovered several times.
