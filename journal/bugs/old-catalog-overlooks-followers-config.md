# A catalog on old disks overlooks a config that only a follower has

**It is fixed from format 13 on.** [The model of the roll call](../../testing/model-check/src/roll_call.rs) found it, once a review had asked for the catalog to be in it.

**How it shows.** The config changes, and every leader then returns as a whole machine from before that. A follower has the config, but no later position of the catalog.
The other shards wait for that follower, and `liana status` says that the leaders' config is outdated. But the catalog goes on, and gives the same epoch to the next change, which the follower ignores.

**Cause.** The catalog [counts an answer whatever its epoch](../../core/consensus/src/recovery/roll_call.rs), since its own log may have the only other copy of that config. The model shows that it would otherwise wait for ever.

**Fix.** A config [records where the catalog has committed it](../config-lineage.md#configs), and the follower shows that position as it does any other. The catalog then stops until it is recovered.

**Tests.** Two stories in `config_lineage`, with the planted defect `config-is-no-witness`. Also the former expected failures `the_catalog_does_not_go_on_without_a_config_that_a_follower_has`, in the model, and `a_catalog_on_old_disks_does_not_use_the_epoch_of_a_followers_config_again`, on real processes. There the follower has restarted, and so has kept only the config.

**Considered, and not built.** The catalog could keep the answer's epoch as evidence, and call it a loss if its first entry has not brought it that far. But a follower that returns [after a recovery](recovered-catalog-reuses-epochs.md) has such an epoch too, and would stop the recovered catalog. An answer did not say of which history its config is.
