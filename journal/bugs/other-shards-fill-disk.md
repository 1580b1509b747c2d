# Links that another shard ordered filled a nearly full disk

- **How it showed.** A shard took only deletes, but over 1,000 more links with one end on it were acknowledged. Then deletes and backups failed too (`other_shards_fill_a_nearly_full_disk.py`).
- **Cause.** Only the voters of the shard that orders a write were checked, and an inverse or a block's part cannot be refused.
- **Fix.** That primary checks the voters of all of the write's shards. Leaders already tell every leader that they are connected to about their disks, so this needs no new message. It dials a voter that it does not know.
- **Test.** The story `a_link_that_another_shard_orders_is_refused_while_its_inverse_has_no_room`.
- **Cost.** A leader connects to every voter of the shards that it sends inverses to, and no longer only to their primaries. Writes pass unchecked until such a connection is up.

**Review.** A reviewer restarted the ordering shard's leader, so that it had to learn of the full disk anew. It then refused blocks with and without a condition, retypes and keyed links that would have written there, and deletes and a backup still worked.
