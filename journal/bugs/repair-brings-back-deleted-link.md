# `liana check --repair` could bring back a link that a client had deleted

It was found after [an earlier fix](tools-overwrite-a-clients-link.md).

If a link lacked its ordering side, a delete changed nothing that the digest saw, so the repair brought the link back (`repair_brings_back_deleted_link.py`).
A condition on the list's version would not help, since a delete that finds nothing leaves that unchanged too. So the repair now sets a *watch* on each side, drains the outboxes,
reads the link again, and names the watches in `IFLINK`. A watch is a row that any write to that side deletes, even a write that changes nothing. It lasts 30 seconds, and a
repair that has lost its watch looks again. Tombstones for all deletes were rejected, since every cluster would pay for them all the time.

**Tests.** `a_repair_keeps_what_a_client_writes_after_the_check_has_looked`, `a_repair_does_not_bring_back_a_deleted_link_whichever_side_it_lacked`,
`a_watch_ends_with_any_write_to_its_link_and_with_no_other` and `an_import_that_keeps_what_exists_keeps_a_link_that_is_added_after_it_has_looked`.

**Cost.** A new kind of write, an admin command and two kinds of row in format 10. In earlier formats both commands refuse to write links, unless `--no-other-writers` is given.
A repair takes three commits instead of one. While a shard has a watch, each write to one of its links makes two more deletions.
