# After a fallback, a scan showed what its connection had replaced

**Status: fixed.**

**Found by** an independent check of recorded histories.

**How it showed.** A connection wrote in mid-scan while its region's leader lagged, and the region was then cut off. The scan's next page had the objects and links that the connection had replaced or deleted.

**Cause.** A page demanded only its cursor's floor, which is from before the writes. The session knew its last write on each shard, but only the feed used that.

**Fix.** [Those floors](../../core/follower/src/gate/past.rs) bind scans too, as does `CLIENT WROTE`, which the proxy now sends before a scan too. Over HTTP, where a read must see every write that the follower has acknowledged, a scan waits while its shard has fallen back.

**Test.** `a_scan_does_not_go_on_at_a_copy_that_lacks_its_connections_write`, which catches *scan-ignores-own-writes*, and `promises/scan_hides_own_write_after_fallback.py`.

**Cost.** Such a connection's scan of that shard is `UNAVAILABLE` until the region catches up, even if it wrote another type. A scan cannot enter a further shard in a cut-off region anyway. Each command copies the floors, which are usually empty.
