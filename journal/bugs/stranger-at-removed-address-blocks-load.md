# Another server at a removed node's address blocks every bulk load

**Status: fixed.**

**Found by** an independent test of [the fix for seats and removed nodes](load-skips-former-members.md).

**How it shows.** Another Liana server had taken a removed node's address. Each load closed the cluster for 15 s and then failed, even with `--stopped`.

**Cause.** `--stopped` does not excuse a node that answers, and the load did not ask which cluster the answer came from.

**Fix.** It asks each follower for its cluster's id first. Another cluster's answer counts as none, so `--stopped` excuses it. That costs one round trip.

A leader's report now names its cluster too. Before that, without keys, another cluster's leader of the same name passed for the removed one.

**Tests.** `a_load_waits_for_a_vacant_seat_and_a_removed_follower_unless_they_have_stopped` and `a_removed_leader_counts_as_stopped_although_another_clusters_has_its_name_and_address`.
