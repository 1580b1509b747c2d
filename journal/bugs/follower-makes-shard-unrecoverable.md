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

**Review.** The script held again, and the unit test fails once the witness is no longer filtered. A forged reminder [misled a restarted replica](reminder-commits-entry.md).

**What else outlasts a revocation.** We went through every message that a follower may send.

| What the key can do | What undoes it |
|---|---|
| Report a position or a history just below the limit | The recovery. Leaders keep nothing of the report but the verdict, so the new history and its versions follow the clock. |
| Write a link of the type 65,535, and then stop the catalog, whose recovery reserves every number | `LINK.DEFINE … NUMBER`, as the error and [the runbook](../../docs/operate/rotating-keys.md#when-a-key-has-leaked) now say. |
| Fetch the key that signs tokens | Replacing that key, which the runbook had left out. |
| Raise the fence of `liana follow` | A minute's wait. |
| File `ONCE` keys and placements, open streams, or hint at a config | They expire, or end with the connection. |
| [Remind a restarted replica](reminder-commits-entry.md) | Nothing is needed, since a reminder must be sealed. |

`a_thief_that_has_used_the_last_type_number_and_stopped_the_catalog_cannot_prevent_new_types` tries the first two.
It fails once `NUMBER` is ignored.
