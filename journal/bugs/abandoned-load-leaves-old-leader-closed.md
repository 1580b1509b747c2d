# During an upgrade, an abandoned bulk load left shards closed

**Status: fixed.**

**Found by** an independent test of [the cluster's ending of loads](killed-load-keeps-cluster-closed.md).

**How it showed.** A load was killed between the close and the commit. The shards whose primaries ran 0404238f were still closed after 75 s. A second run opened them.

**Cause.** `Watch::abandon` told only shard 0, and counted on every other primary to ask. That release never asks.

**Fix.** Until format 12 is finalised, shard 0's primary then tells every shard. If it runs the old release itself, or fails just then, the command must be run again, as in that release.

**Tests.** The story `in_format_11_an_abandoned_load_ends_on_a_shard_that_never_asks`, and `testing/defects/known/abandoned_load_leaves_old_leader_closed.py`, where `OLD=PROGRAM` runs the real old leader.

**Cost.** One command for each shard.
