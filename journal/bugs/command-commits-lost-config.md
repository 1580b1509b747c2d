# A command committed a follower's lost config that had skipped epochs

**It is fixed.** A review of [the skip](recovered-catalog-reuses-epochs.md) suspected it, and a test of real processes showed it.

**How it showed.** The same disks were restored and recovered twice, and only the first recovery skipped epochs. A follower then started with a config from in between. `liana reconfigure` read that config, and the catalog committed it with the change, at epoch 100,023. Such a config may give a shard's only copies away.

**Cause.** A recovered catalog takes any config that is over 100,000 epochs ahead for the controller's skip.

**Fix.** The controller's proposals pass through no follower. So a leader [refuses a follower's](../../core/leader/src/workers/dispatcher.rs) if it is that far ahead, and says what to do.

**Test.** `a_command_does_not_commit_a_followers_lost_config_that_has_a_higher_epoch`, which fails with the program of 1c1d8044.

**Cost.** A leader decodes each config that a command proposes. A command is also refused if its follower has heard of a true skip before that leader has, and must be run again.
