# A scan showed an older item than its connection had read

Found by a review of the limits in the manual.

**How it showed.** A scan is within a shard when the region's replica stalls. Its connection reads a newer version through another region, and the region is then cut off. The next page had the older version. So it was for links, and through the proxy. The other way round, a read was older than a page.
Over HTTP, a scan already waited for as long as its shard had fallen back.

**Cause.** A scan passed the gate with its cursor and its connection's writes, but with nothing that the connection had seen. Nor were its items recorded.

**Fix.**

- [A connection's past](../../core/follower/src/gate/past.rs) has the newest version seen of each shard. A page takes that to the gate, whose rule for reads holds it while the shard has fallen back below that version.
- A page's items are recorded as a read's are, if they are not yet stable. An object counts at its version, but at most at the watermark, and a link's list at the watermark.
- The proxy scans on a private link, which has seen none of the connection's reads. So before a page within a shard, it sends `CLIENT WROTE` with the lower of two bounds: the highest version that this connection has been shown of any shard, and the highest that its thread has been shown of this one.

**Cost.** After a fallback, a page is refused even if the newer item is not on it. With no fault, a follower makes no scan wait. Through the proxy, a page waits as a read with `UPTO` does, until its follower has heard of a version that another has shown. That floor also binds the connection's reads of the feed, while its private link lasts. None of this was timed.

**Tests.** `a_scan_shows_no_older_object_than_its_connection_has_read`, as a story and through the proxy, and `scans_and_reads_do_not_go_back_from_each_other_and_bind_no_other_connection`.

## What is left

**This is open.** A later read, or a repeat of the page, can still be older than a page in two cases.

- The proxy passes a page on unread, so its later reads on other links demand nothing for it.
- A replica reads a page at its own position, which may be ahead of the follower's stream. What lies beyond the watermark is not recorded, since the gate would then refuse reads with no fault. This case follows from the code, and has not been reproduced.

Both need a page to name the version at which it was read, since a link has none. The follower could then hold the page until its stream has come that far, and tell the proxy. That changes a message, and format 14 is frozen, so it was not tried.

**Expected failure.** `a_read_shows_no_older_object_than_its_connection_has_scanned`.

## What an independent test found

All four need a stalled local replica, and then a region that is cut off. Each is an expected failure, and no fix was tried.

| Script | What shows | Cause, by reading |
|---|---|---|
| `read_revives_item_that_page_left_out.py` | A read has an item that a page showed to be gone. | Only the items on a page are noted. |
| `proxy_page_older_than_atomic_read.py` | Through a proxy, a page is older than an `ATOMIC` read. | That read does not raise the version that the connection has been shown. |
| `link_page_makes_unchanged_lists_refused.py` | With five followers, lists that never changed are refused after `LINK.SCAN`. **The fix caused this.** | A list is noted at the watermark, and a detour knows only its own slots' changes. |
| `proxy_refuses_feed_for_anothers_read.py` | A proxy refuses a page and a feed read. **The fix caused this.** | Its floor mixes shards and connections, and binds the feed too. |

The fix stays, since a wrong answer is worse than these refusals. On a detour it also costs about 6 MiB for each connection that scans over a million lists, and doubles the follower's CPU for that scan. With no fault, 540 scans had no refusal, and the same latency.
Once, under load and with no fault, six reads through a proxy were older than a page. That did not recur in five runs.

The fix also hid the planted defect `scan-ignores-own-writes` from its story, since a connection has seen its own recent writes. That defect now turns off both guards, so no test shows that the floor of own writes is needed by itself.
