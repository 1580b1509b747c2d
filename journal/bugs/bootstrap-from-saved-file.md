# `liana bootstrap` accepted the file of a reconfigured cluster, and wedged the cluster

**How it showed.** If any shard had moved, the command never returned. Otherwise the cluster could never be reconfigured again (`bootstrap_from_saved_file_wedges_cluster`).

**Cause.** A new log never includes the config's last arrival, and a new catalog starts at epoch 0.

**Fix.** The command and the nodes refuse any epoch but 0, and name `liana recover --all --empty`, which works.

**Test.** `a_cluster_that_has_been_reconfigured_is_not_bootstrapped`.

**Cost.** None.

**Review.** A reviewer gave the command the original file while all of the empty nodes, or all but one, had the saved one. It refused, and after `liana recover` the cluster took writes and could be reconfigured. A saved file without its epoch is not accepted at all.
