# An undo purges a link that was added while it ran

**It is fixed in format 14**, but for an add that changes nothing.

**Found by** a reading of the manual, and shown on real processes by an independent test.

**How it showed.** The undo put back TTLs that had run out, and their expiries purged 5 and 11 links that had been acknowledged before it wrote their objects. It listed the objects.

**Cause.** The undo reads the feeds once for a group of 16,384 items, and an object's watch did not end at a write of its lists.

**Fix.** In format 14 an object's watch has a second row, which ends when a link is set in one of its lists, or is found there by `NX`. A watched put needs that row only if it brings the deadline forward. The undo writes all objects before any link, so its own links end no watch.

No link that was set is then missed. An add is acknowledged once both sides have it. If it reached the object's shard before the watch, its ordering side is in the feeds that the undo reads next. If it came later, it has ended the watch.

**What is left.** An add with `NX` that finds its link on another shard sends the object's shard an empty inverse write, which names no list. It has changed nothing, but the expiry purges the link that it found. The undo lists the object, as it does for every link until format 14 is finalised.
To close that, every such add would have to carry a new kind of request, in the outbox and in the commit of an isolated block.

| Not chosen | Why |
|---|---|
| To end the one watch at any link's write | A busy object would never be undone, although its deadline stays. |
| To write a longer TTL, read the feeds, and take the write back | A killed undo would leave the loss, and readers would see a state that is taken back. |
| A new option of `SHARD.WATCH` | The shard can tell from the put itself, so no protocol changes. |

**Tests.** `an_object_that_is_linked_just_before_its_ttl_is_put_back_is_left_alone`, which fails with the old program. It replaces a test that demanded only the listing. The script is `undo_purges_link_added_while_it_runs.py`.

**Cost.** For 30 seconds after a watch, a link's write on that shard costs two more deletions. An object's watch is two rows. An undo reads the feeds up to four more times, for its three stages.
