# A scan never got past a page that was slow to read

**Status: fixed.**

**Found by** an independent test of the clients.

**How it showed.** With disk reads of 200 ms, `OBJ.SCAN` of a rare type failed ten times running at one cursor, while misses were served.

**Cause.** A page ended after 16,384 rows or 4 MiB, whatever that took. A late page was thrown away, and the retry read it again.

**Fix.** [A page also ends after 500 ms](../../core/state/src/read/type_scan.rs), though never where it began. A long list's links are read 64 at a time, so that the time is looked at. A request that has been queued for a command's whole time is refused unread.
[The tools' scans](slow-page-fails-scan.md) could not end by time, because they compare replicas page by page. Nothing compares these.

**Test.** `pages_of_a_type_that_are_always_late_are_short_and_still_show_each_link_once`, and `promises/scan_never_passes_slow_page.py`.

**Cost.** One reading of the clock for each row that is passed.
