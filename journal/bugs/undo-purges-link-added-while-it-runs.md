# An undo purges a link that was added while it ran

**It is fixed in format 14.**

**Found by** a reading of the manual, and shown on real processes by an independent test.

**How it showed.** The undo put back TTLs that had run out, and their expiries purged 5 and 11 links that had been acknowledged before it wrote their objects. It listed the objects.

**Cause.** The undo reads the feeds once for a group of 16,384 items, and an object's watch did not end at a write of its lists.

**Fix.** In format 14 an object's watch has a second row, which ends when a link is set in one of its lists, or is found there by `NX`. A watched put needs that row only if it brings the deadline forward. The undo writes all objects before any link, so its own links end no watch.

No link that was set is then missed. An add is acknowledged once both sides have it. If it reached the object's shard before the watch, its ordering side is in the feeds that the undo reads next. If it came later, it has ended the watch.

**An add with `NX` that finds its link on another shard** was missed at first. It sent the object's shard an empty inverse write, so the expiry purged the link that it had found.
We had thought that every such add needed a new request. But one that names the object's list already asks for that list's version, and an isolated block already names its lists. Both now end the watch, although they assign nothing.
Only an add that names the other list needs a new one, `VersionRequest::Kept`, which gets no answer. A retype that finds nothing ends the watch too, which costs the undo one more attempt.

An isolated block can reach the object's shard before the watch, and its ordering shard only after the feeds have been read. So the undo reads them twice after it has watched objects, since the first round waits for every outbox.
That was found by reading, and no test stages it. Until format 14 is finalised, the undo only lists such objects.

| Not chosen | Why |
|---|---|
| To end the one watch at any link's write | A busy object would never be undone, although its deadline stays. |
| To write a longer TTL, read the feeds, and take the write back | A killed undo would leave the loss, and readers would see a state that is taken back. |
| A new option of `SHARD.WATCH` | The shard can tell from the put itself, so no protocol changes. |

**Tests.** `an_object_that_is_linked_just_before_its_ttl_is_put_back_is_left_alone`, which fails with the old program. It has the three forms of that add, and has absorbed their expected failure. The script is `undo_purges_link_added_while_it_runs.py`.

**Cost.** For 30 seconds after a watch, a link's write on that shard costs two more deletions. An object's watch is two rows. An undo reads the feeds up to four more times, for its three stages, and once more for each group of objects. Such an add's row in the outbox is up to 11 bytes longer.
