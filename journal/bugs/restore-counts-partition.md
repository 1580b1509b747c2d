# A restore from format 11 counted a partition against TTLs

**It is fixed.**

**Found by** an independent test of the tools.

**How it showed.** While the backup was stopped, the leaders could not reach each other for 50 s. A restore lacked an object and its link that the cluster still served.

**Cause.** [An earlier fix](restored-ttl-grows-by-pause.md) counted the backup's pause if every leader had run throughout it. But a shard's age also stands still while running leaders have no primary.

**Fix.** The pause counts only if every shard has kept its primary, which the stamps of the saved positions show. One primary counts all the time between its entries. The leaders are no longer asked.

**Test.** `a_partition_during_a_stop_of_the_backup_shortens_no_restored_ttl_in_format_11`.

**Cost.** In format 11, a TTL gains a pause of the backup in which any primary of its part has changed.
