# A region that is cut off refuses HTTP a list of which it missed a change

**Found by** the independent check of the promises.

**How it showed.** In [the check of the promises](../../testing/promises/PROMISES.md), `slow`, seed 997155, and `changing`, seed 903859, had 5 and 18 such refusals, all in the episode `cut_in_steps`.
`cut_region_refuses_http_after_missed_change.py` has 20 of 20.

**Cause.** Over HTTP, a read must see every write that its follower has acknowledged. For that the follower [keeps the changes](cut-region-refuses-inverse-lists.md) of each list that it writes through another region, but only from that write on.
If another region changed the list after the local replica had stopped, and before that write, the kept changes do not follow the replica's version. Only the cached first page can then be answered.

**Failed attempt.** The follower fetched 1,000 links of each list that it wrote, in place of 50. The script then held, but with lists of 1,500 links 20 of 20 pages were still refused.
It only moves the limit, and sends up to twenty times as much between regions while a replica is down, so it was not kept.

| Other option | Why not |
|---|---|
| Give the local replica each change before showing it. | A follower leaves that replica because it is down or stalled, and promise 4 allows no wait for it. |
| Ask the remote source for the list's changes. | Its replay buffer holds seconds, and the feed names neither a list's previous version nor a replaced link's time. |
| Answer from the older replica. | That would keep promises 2 and 8, but not what [the HTTP API](../../docs/reference/http.md) adds to them. |

**Fix.** A [detour](../../core/follower/src/fallback/detour.rs) now begins whenever a follower leaves its region's replica, and not only if that still answers and the shard is being read. In a region of up to four followers, it covers every slot.
All of its changes are [kept](../../core/follower/src/fallback/kept_items.rs), whoever has made them. The items of other writers stop at 8 MiB, and give way to the follower's own.

**Tests.** The script holds. `after_a_fallback_a_reader_is_answered_the_evicted_items_that_another_region_had_changed` covers a reader that only saw such changes.
Six stories of refusals now restart the follower first, so that it has no detour, and so does `cut_region_refuses_list_never_shown.py`.

**Cost.** While a region's replica is away, each of up to four followers is sent all of that shard's changes from another region.

**What is left.** No bounded memory holds every change. Beyond the limit, for a hot list whose changes were merged, in a slot that a follower of a larger region had no use for, and at a follower that has started since the replica stopped, an item is still refused to those who must see it newer. Over HTTP, that is everybody, if the follower has written it.

The expected failure is `promises/cut_region_refuses_http_without_detour.py`, which restarts the follower, and has 20 of 20 pages refused.
