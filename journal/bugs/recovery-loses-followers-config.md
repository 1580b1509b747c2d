# A recovery forgot the config that only the followers had kept

**It is fixed.** An independent test of the operator's tools found it, on real processes.

**How it showed.** Every leader's machine went back to before a change of the config, and `liana recover --restored` succeeded. `liana reconfigure` then failed, and after the next power cut no shard ever served.

**Cause.** The recovered catalog had an earlier epoch than the followers. It could give their epoch to another config, and [restarted voters](old-majority-overlooks-absent-witness.md) wait until they have a follower's later one.

**Fix.** `liana recover` [refuses](../../tools/admin/src/recover/mod.rs), before it changes anything, while a follower is ahead of every leader. It says how to make them agree.

Our first advice was always to give the leaders that config. An independent test of this fix followed it after some leaders had been removed, and those then stopped, with the only copies. On old disks, it is now the followers that go back.

We did not let the leaders take it by themselves. A follower can make the catalog count as lost, and could then plant a config.

**Test.** `no_shard_is_recovered_while_the_followers_have_a_later_config_than_the_leaders` follows the advice, and restarts the cluster. It fails with the program of a11d24e7.

**Cost.** One more restart of the leaders. A follower that is down during the recovery [has its own entry](recovered-catalog-reuses-epochs.md).
