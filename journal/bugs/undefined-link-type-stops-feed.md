# One link of an undefined type stops a shard's feed and all backups

**How it showed.** After one forged link, no `XREAD` got past it and every backup failed, even after the key was revoked
(`follower_key_stops_feed_and_backups`).

**Cause.** A follower took every type that it could not name for one that it would hear of soon. A leader cannot refuse the link, since it may have no replica
of the catalog.

**Fix.** The follower makes a `FRESH` read of the catalog. A type that is still missing was never defined: a scan leaves its lists out, and the feed shows it as
`#777`. Skipping the feed's entries was rejected, because a consumer's position would never move past a long run of them.

**Test.** `security::hostile_follower::once_the_thief_is_gone_its_links_of_no_type_stop_nothing_and_a_recovery_undoes_its_false_report`, and `liana-fuzz
followers`.

**Cost.** One barrier on the catalog for each page that has a type which the follower cannot name.

**Review.** The script held again.

**Further review.** A thief proposed links whose type, inverse or both were undefined, and of the type 65,535. After its revocation the feed, `LINK.DEFINE`, a purge, a backup and `liana check` worked.
