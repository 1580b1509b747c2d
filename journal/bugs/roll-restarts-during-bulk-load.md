# A roll restarted nodes while a bulk load sent its rows

**Status: fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** A follower was restarted during the load's longest step. It took over 15 s to return, and the load failed.

**Cause.** The roll asked only whether a shard was closed for a load.

**Fix.** A replica reports its load's number from the first chunk on, and [the roll goes by that](../../tools/admin/src/roll/waves.rs).

**Tests.** `no_node_is_restarted_while_a_bulk_load_sends_its_rows`, and `roll_restarts_nodes_during_bulk_load.py`.

**Cost.** A load that is killed while it sends holds up a roll for ten minutes, or until `liana import --end-bulk`, which the message names.
