# An undo takes its own write of a link from an id to itself for a client's

**It is fixed.**

**Found by** an independent test of backups.

**How it showed.** A mistake purged 12,000 objects that had a TTL, and a link to themselves with an inverse. The undo exited with 0, and left 4,977 gone as "written since", with no writer.

**Cause.** `Mark::Undoing` names one side of a link. Both sides of a link to the same id are saved, so the other counted as a client's, whose link the earlier TTL would purge.

**Fix.** The mark stands for each side that lies on that id. A write that then finds nothing ends the mark too, so that no client's later write is taken for the undo's. Objects are now written before any link.

**Tests.** `its_own_write_of_a_link_from_an_id_to_itself_is_not_taken_for_a_client_s`, which fails with the old program, and `undo_leaves_out_objects_with_self_links.py`.

**Cost.** None.
