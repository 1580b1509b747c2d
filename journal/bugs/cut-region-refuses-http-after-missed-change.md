# A region that is cut off refuses HTTP a list of which it missed a change

**Status: open.**

**How it showed.** In [the check of the promises](../../testing/promises/PROMISES.md), `slow`, seed 997155, and `changing`, seed 903859, had 5 and 18 such refusals, all in the episode `cut_in_steps`.
`cut_region_refuses_http_after_missed_change.py` has 20 of 20.

**Cause.** Over HTTP, a read must see every write that its follower has acknowledged. For that the follower [keeps the changes](cut-region-refuses-inverse-lists.md) of each list that it writes through another region, but only from that write on.
If another region changed the list after the local replica had stopped, and before that write, the kept changes do not follow the replica's version. Only the cached first page can then be answered.

**Failed attempt.** The follower fetched 1,000 links of each list that it wrote, in place of 50. The script then held, but with lists of 1,500 links 20 of 20 pages were still refused.
It only moves the limit, and sends up to twenty times as much between regions while a replica is down, so it was not kept.

**Still to try.** The follower could ask its remote source for the list's changes since the local replica's position. The feed is not enough for that, since its entries name neither the list's previous version nor a replaced link's time.
To answer from the older replica would keep promises 2 and 8, but not what [the HTTP API](../../docs/reference/http.md) adds to them.
