# A lost cursor of Liana's own clients passed if a new change got its id

**How it showed.** A server went back to an old disk, after a fast clock had dated the changes that it lost. On a busy shard, 61 of 300 of the Python client's lost cursors were accepted, and skipped the new changes before them
(`testing/defects/tools/lost_cursor_passes_by_chance_on_old_disks.py`).

**Cause.** A cursor held only entries' ids, which [do not say which history gave them out](lost-position-reused.md).

**Fix.** A replica already knows which primary's nonce goes with each version, for the stamps of tokens. It now sends those nonces with each page of the feed. `XREAD STAMPED` appends them to the ids, and answers `TRIMMED`
if a position comes with another stamp than the replica has for its version. `XINFO POSITION` stamps a position from which a consumer starts. The three clients keep the stamps in their cursors, and so the cookbook's search index does.
`liana changes` keeps them in its checkpoint. If a follower refuses the new commands, they read without stamps. Without `STAMPED`, every reply is as it was.

**Considered.** A hash of the position's change needs no help from the server. But it passes if both histories make the same change, as a repeated delete does, and checking it takes another read for each shard and page.

**What is left.** A position has no stamp before format 10, or if it was saved by an earlier client. A stamp is not checked by a disk from before format 10.
Two primaries draw the same nonce with a chance of one in 2^32.

**Tests.** The story `a_stamp_shows_that_a_position_is_lost_although_a_new_change_has_its_id` with the planted defect `feed-ignores-stamp`, and a test of "another history" for each client and for `liana changes`.

**Cost.** A message of format 10, with up to six more bytes for each entry. A cursor has about 20 characters for each shard, where it had 11, and earlier clients refuse it. So does an earlier `liana changes` its checkpoint.
Starting from now takes a second command for each shard. Against an older follower, each read of the feed is sent twice.

**Review.** Consumers changed region for each page through finalising, kills, pauses, partitions and restarts of all leaders, which made 37 terms. No version had two stamps, and no position got `TRIMMED`, then or when 600 were tried again.
`liana changes` missed nothing. The three clients gave the same cursor and resumed each other's, and one without stamps still worked. The story fails if stamps are ignored. A shard's recovery was only read: it drops the stamps and trims the feed.
