# `excuse --absent` lost every shard, and exited with 0

**Status: fixed.**

**Found by** an independent test of upgrades and changes of the cluster.

**How it showed.** One of three leaders was down. A second had been excused and ran again, or was dead and being replaced. The command excused a majority, and the shards stayed lost when the first leader returned.

**Cause.** It counted only the nodes of this run, among the voters that the config names. During a move those are the target's. `--may-stop` went by the primary's report, and the status counted no voters at all.

**Fix.** [One type](../../core/health/src/voters.rs) gives a shard's present voters from the reports, for excuses, `--may-stop`, rolls and the status. An excused voter never counts, and for an excuse nor does one that is being rebuilt.
Excuses are needed when there is no primary, so every replica that is not current now names its voters, and each set that is named must keep a majority. Where none is named during a move, as by the previous release, the command refuses.
The status fails if a shard's voters would not survive what the cluster is set to survive. The controller gets no reports. It shares the rule for a majority, and takes the primaries' word on the present voters, as before.

**Attempts that failed.** The first version took the earlier excuses from the reports alone, which are up to half a second old. The new test was quicker than that. They are now in the inventory too, which is made on request.

**Tests.** `the_absent_nodes_are_not_excused_if_a_voter_that_runs_was_excused_before`, two unit tests in `core/health`, and `excuse_absent_loses_every_shard.py`.

**Cost.** One more survey for each excuse. The status now fails from `survive region` until the voters have moved, also while that change is held. A leader that is rebuilding any replica counts as not intact in all of its shards that lack a primary, so the command may refuse too much. Naming the nodes overrides that.
