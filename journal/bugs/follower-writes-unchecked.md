# Leaders do not check the values in a follower's writes

**How it showed.** With a follower's key, a link to the catalog's reserved id rewrote the link types (`follower_key_overwrites_catalog`), and an object of 128
MiB stopped a shard for good (`follower_key_oversized_write_wedges_shard`).

**Cause.** A leader checked only the kind of a follower's message.

**Fix.** It now checks ids, times, type numbers, names, sizes and the limits of blocks before it proposes, and also the size of queries and subscriptions.
Nothing changes in how an entry is applied, so it needs no format. A reminder now commits entries only in a replica that has not caught up since its restart;
before, a follower could make any secondary apply an uncommitted entry.

**Test.** `security::hostile_follower::a_leader_refuses_values_that_no_client_could_have_given`, `a_follower_cannot_make_a_running_secondary_commit_an_entry`,
and the new fuzzer `liana-fuzz followers`.

**Cost.** A few comparisons for each write.

**Review.** The scripts held again, and `liana-fuzz followers` fails once the validation is turned off. The refusal of a format that is not finalised had no test. `a_followers_proposal_of_a_format_that_is_not_finalised_reaches_no_worker` now fails without it.

**Further review.** `liana-fuzz followers` had skipped the four kinds of message that report a position, since those may stop a shard. A third of its rounds now send them, with true positions that are slightly changed and a config that has eras.
They then demand that a recovery restores every shard with its objects. Without the recovery, `FurthestSeen` and `SeenInEarlierEra` each fail a round. With it, 2.5 million inputs found nothing.
