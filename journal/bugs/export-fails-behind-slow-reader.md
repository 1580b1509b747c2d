# An export and a snapshot failed behind a slow reader

**It is fixed.**

**Found by** a review of [an earlier fix](snapshot-restarts-behind-slow-reader.md), and then shown by an independent test of the connectors.

**How it showed.** Behind a reader that paused for 75 s, `liana export` exited with 1 after 4,160 of 30,000 rows. At 50 lines a second, `liana changes --from snapshot` printed one page again and again.

**Cause.** Both wrote in the task that scans. While the pipe blocked it, other requests timed out, and read views expired after a minute.

**Fix.** Another thread writes, and the scans keep their views open meanwhile, as a backup does.

**Test.** `an_export_and_a_snapshot_outlast_a_reader_that_stops_for_longer_than_an_unused_read_view_lasts`.

**A reader that has stopped** has its views touched only every 24 s. A leader keeps an unused view for 60 s, but for 16 s on a nearly full disk, so only that fails the export.
`the_view_of_a_stopped_reader_stays_open_until_the_disk_is_nearly_full` shows both. Independent tests broke two earlier rules: to keep the views for good kept a full disk full, and to let them go failed a reader that paused for 85 s.

**On a nearly full disk, that failure is meant.** It comes after a pause of 16 to 20 s, and the export exits with 1 and says that it is incomplete. Format 11's release touched no view of an export, so its limit was 16 s.
No compaction makes room while a view is open, so a forgotten pager would keep every client from writing. Nor can the scan go on in a new view, since a link whose time has changed could cross the cursor and be left out.
`a_nearly_full_disk_closes_the_views_of_an_export_whose_reader_has_stopped` shows it on a real disk, where an export that is read succeeds.

**Cost.** While a disk has room, a stopped reader keeps old rows on it.
