# After a recovery, a finished purge could delete a later link

- **How it showed.** By reading, and then in a unit test. A lost table had the deletion of a purge's row, and the time row of a link that was added afterwards. The link's own row survived, and the purge deleted it.
- **Cause.** The repair of a long list gave version 0 to a link whose version was lost, so it was older than every purge.
- **Fix.** Such a link gets the recovery's version, which is above that of every purge in the copy.
- **Test.** `a_finished_purge_that_damage_has_brought_back_spares_a_later_link_whose_version_is_lost`.
- **Cost.** A purge that really is unfinished also spares the links whose versions were lost, and must be sent again.
- **What remains.** A link that was added again with its old time, and whose new time row is lost while its old one comes back, has gone back to its old version, which [the purge deletes](returned-purge-deletes-old-row.md). That is within the ranges that the operator has accepted.
  In one execution the link was added, purged and added again. In the other it was added once, the purge has not reached it, and the lost table had other rows. The surviving rows of the link and the purge are the same.

**Review.** The two executions were checked, and they hold once the feed and the log have dropped those writes. Writes to other links can make the list's head the same in both. One needs the link kept, and the other needs it deleted.
