# A follower that knew no present leader held up a cold start for ever

**It is fixed.** An independent test of the operator's tools found it, on real processes. [Our wait for every follower](old-majority-overlooks-absent-witness.md) caused it.

**How it showed.** The first leaders had been replaced. After a power cut, one follower started with an empty folder and its first cluster file. Every node ran, and no shard served.

**Cause.** The restarted voters waited for that follower. It could find them only by a config that is pushed over HTTP, and only the catalog's primary pushed.

**Fix.** Every replica of the catalog that is not current [pushes too](../../server/node/src/admin/config_push.rs). A node takes only a later config, so an outdated pusher does no harm.

**Test.** `a_follower_that_knows_no_present_leader_does_not_hold_up_a_cold_start`, which fails with the program of a11d24e7.

**Cost.** While the catalog has no primary, each follower is asked for its report by each of the catalog's replicas, and not by one.
