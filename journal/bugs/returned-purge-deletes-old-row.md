# A purge that a salvage brings back deletes a later link whose old row is back too

**Status: not a bug.** The link's later write lies in a range that the recovery lists as lost, and what remains is the true state before that write. `a_finished_purge_that_damage_has_brought_back_spares_every_later_link_whose_row_is_kept` demands that every other link survives.

**How it shows.** A list is purged, and a link is added again with its old time. A lost table held the end of the purge and the new row of that link. After the recovery the purge runs again, and deletes it.

**Cause.** The link has gone back to its old version, which is below that of the purge. [The two executions, and their review](returned-purge-deletes-link.md), hold once the feed and the log have dropped those writes. Until then a scan of either could tell, and is not made.
