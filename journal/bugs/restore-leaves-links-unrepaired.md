# After a restore into an emptied cluster, `NX` was refused for good

**It is fixed.** An independent test of the operator's tools found it, on real processes.

**How it showed.** After `liana recover --all --empty` and `liana restore`, as in the runbook, about 45% of all `LINK.ADD … NX` got `UNAVAILABLE`, until `liana check --repair`.

**Cause.** The recovery [records every shard as unrepaired](nx-misjudges-one-sided-link.md), and only a repair cleared that.

**Fix.** An empty cluster has no link with one side. So the restore [clears the record](../../tools/data/src/backup/restore.rs) once it has found the cluster empty, unless another recovery has come meanwhile.

**Test.** `a_restore_into_an_emptied_cluster_leaves_no_link_to_repair`, which fails with the program of 1c1d8044.

**Cost.** Such a restore changes the cluster config once.
