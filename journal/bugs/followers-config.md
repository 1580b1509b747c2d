# A follower's key could install a cluster config

**How it showed.** While the catalog's only voter ran on an empty disk, a follower with an edited cluster file made a healthy leader delete the last copies of its shards (`followers_key_deletes_last_copy`).
A follower could also bring that state about (`follower_key_installs_config`).

**Cause.** [Leaders that had lost the catalog took any follower's config](../bugs-found.md), because only followers might still have it, and a follower that was added later would otherwise go on serving lost shards.

**Fix.** With keys, a leader never takes a follower's config. The reasons for the exception are met in other ways:

- [Any leader that has the config hands it over](outdated-leader-refuses-peers.md), even one that the others do not know.
- If only followers have it, `liana status` says so. An operator confirms it by restarting one leader with that file, or by posting it as JSON to `/v1/admin/config`.
- Meanwhile a leader tells a follower that it does not know which shards are lost, so that follower refuses them.

Without keys the exception stays, because any client of a follower may then change the config anyway. The simulator has no keys, so it runs that case.

**Not chosen.** Signed configs would need no operator, but a config can outlive every valid certificate.

**Tests.** `a_leader_that_has_lost_the_catalog_takes_a_followers_config_only_in_a_cluster_without_keys`, and with real keys
`leaders_that_have_lost_the_config_take_it_from_an_operator_and_a_new_follower_refuses_meanwhile`.

**Cost.** One more step for the operator, after every leader has lost both its disk and its record of the config.

**A sibling.** A follower's report of a later history made a leader quarantine its copy, adopt that history and spread it. The report now only makes the replica refuse, as any evidence of a loss does,
and a leader's message must bring the history. `a_followers_word_of_a_later_history_stops_a_replica_but_neither_replaces_its_history_nor_its_copy` shows it.

**Review.** An independent reviewer reran both scripts, and posted a forged config with a follower's key, which was refused. [A removed leader's key was not](removed-leader-posts-config.md).
