# A follower's key makes a shard lost for good

**How it showed.** One report that named the history 2^64-1 left the shard lost after a revocation, two recoveries and a restart
(`follower_key_makes_shard_unrecoverable`).

**Cause.** Leaders adopted that history, and no recovery could start a later one.

**Fix.** Leaders refuse a position with any number from 2^61 up, and `liana recover` disregards such a witness. A plausible false report still makes a shard
refuse, and a recovery undoes that with no write lost. A MAC on each position was considered and not built: its key would be lost with the very disks whose loss
the reports must show.

**Test.** `security::hostile_follower::a_leader_refuses_values_that_no_client_could_have_given`,
`security::hostile_follower::once_the_thief_is_gone_its_links_of_no_type_stop_nothing_and_a_recovery_undoes_its_false_report`, and
`a_follower_that_claims_an_impossible_position_cannot_prevent_a_recovery`.

**Cost.** None. A thief can still stop shards until it is revoked, and the recovery begins a new feed.

**Review.** The script held again, and the unit test fails once the witness is no longer filtered. A forged reminder [misled a restarted replica](bug-reminder-commits-entry.md).
