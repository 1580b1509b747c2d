# An object that was cached in format 11 could expire late after the finalising

**Found by** a review of the follower's auditor, which had been loosened after seed 1177 failed. It accepted any cached object without its deadline, once the config had changed.

**How it showed.** 100 objects on 64 shards were cached, the upgrade was finalised, and their deletes were held back. `FRESH` reads still found 77 of them over 5 s after their TTL.

**Cause.** Such a state [cannot be hidden](burst-expires-late.md). Shard N dropped its caches only N seconds after the finalising, and a replica that restarted meanwhile never did.

**Fix.** The state machine [saves the latest deadline from format 11](../../core/state/src/expiry.rs). If an object becomes overdue before that one has been deleted, every replica drops the caches at that very entry.
Otherwise none is dropped, since the deletes reach the caches in time. The auditor reports a state that lacks a deadline by which it would be hidden.

To drop every cache at the change of format would have allowed an exact comparison. But every cluster that uses a TTL would then be cold at once, which is an outage.

**Tests.** `objects_that_were_cached_in_format_11_are_hidden_on_every_shard_and_after_a_restart` fails at 6c20c262. `the_finalising_drops_no_cache_while_objects_are_deleted_in_time` covers the usual case.

**Cost.** Until those objects have gone, a replica looks up its first deadline on the worker's thread whenever the primary's report is over 2.5 s old, and once at the change of format. The first burst in that time empties its shards' caches.
