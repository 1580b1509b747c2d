# A recovered catalog used the epochs of lost configs again

**It is fixed, unless a leader was silent during the recovery.** An independent test of the operator's tools found it, on real processes.

**How it showed.** The catalog's region was cut off, changed the config, and lost its leaders. One of its followers returned after the recovery, with the later epoch. It ignored every config up to that epoch, so it ran on after its removal and served stale data. It also held up the next cold start.

**Cause.** Configs are compared by their epochs alone. A recovery moved every other counter past the lost history, but not this one.

**Fix.** If a follower is silent and every leader answers, the recovered catalog [skips 100,000 epochs](../../core/model/src/cluster/edit.rs). The follower then takes its config like any later one.

**Test.** `a_follower_that_returns_with_a_lost_config_takes_the_recovered_one`, which fails with the program of a11d24e7.

**Cost.** Epochs and terms have more digits afterwards. No format changes.

**What is left.** With `--ignore-unreachable`, no epoch is skipped. A silent leader's config may be the only one that knows where a shard has moved, and a leader deletes the replicas that a later config does not give it. We did not risk that, and have tried nothing else.
A follower whose lost config has added a node, or finalised an upgrade, takes no config that lacks that, and needs an empty folder. An independent test of this fix showed the second case, in which `liana status` says nothing.
