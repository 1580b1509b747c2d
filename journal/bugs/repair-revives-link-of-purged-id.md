# A repair gave links back to an id that was purged after the recovery

**Status: fixed where the change feed shows the purge.** [The rest](#what-is-left) is a known issue.

**Who found it.** An independent test of `liana check --repair`.

**How it showed.** A shard loses some adds, and is recovered. Before the repair, clients purge the ids on that shard, or clear their lists. The repair restored the links, and exited with 0.

**Cause.** A purge finds inverse links through its own lists, which lacked these. The repair took each missing side for the lost add, and never asked whether the list had been purged since.

**Fix.** If a recovered shard lacks a side, [the repair](../../tools/data/src/check/survivors.rs) reads that shard's feed from its recovery on. The feed marks each purge, expiry and clear, even of an empty list.
If it shows one, or has been trimmed, the link stays undecided, and the repair names it and fails.

**Failed attempt,** in e388ca36. That took any such purge for later than every lost add, and deleted the link. An independent test had it delete 50 of 50 good links in two ways: a recovered shard repeats an expiry from before the id was used again, or goes back unnoticed to between a clear and an add.
`repair_deletes_links_added_after_repeated_expiry.py` and `repair_deletes_link_added_after_clear.py` fail with it. The test below had demanded that deletion, and now demands that the link is named and left alone.

**Cost.** A repair reads each such feed once, and in each later round what is new. Once the feed has been trimmed, by default after a day, lost adds need the operator or `--guess`.
So they do if the shard's versions were ahead of the clock at its recovery, which looks the same, or after a bulk load, which `repair_leaves_lost_adds_after_bulk_load.py` shows as an expected failure. No format has changed.

**Tests.** `a_repair_gives_no_lost_link_back_to_a_list_that_was_erased_after_the_recovery` fails with the old program, as does `repair_revives_links_of_id_purged_after_recovery.py`.

## What is left

The clear of an empty list leaves no version, so only the feed can show it. In three cases it does not. The first has the expected failure `nor_does_it_if_the_cluster_keeps_no_feed`, and the others come from reading the code.

| Case | Why the link is still restored |
|---|---|
| The cluster keeps no feed | To refuse would leave every lost add undecided, in every repair of such a cluster. |
| The shard is recovered again after the purge | A recovery starts the feed again. To refuse after every repeated recovery would be safe, but has not been tried. |
| The purge comes between the repair's reading of the feed and its write | A purge ends no watch of a link that its list lacks. To change that would change what replicas decide, and so needs a format. |
