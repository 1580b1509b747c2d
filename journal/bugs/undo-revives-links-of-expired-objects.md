# An undo brings back links of objects that it leaves expired

**It is fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** Some TTLs ran out during an undo of 100,000 items. It left 218 to 354 stories erased, but had brought back thousands of their links, which nothing would ever delete.

**Cause.** The items were shuffled into groups. A link was written while its object still had time, and by the object's turn it had none.

**Fix.** All objects are written before any link. An object that then expires purges its links, and one that stays erased gets none.

To undo the links' `--type` first still brings back links without their objects, as it does for any purged object.

**Tests.** `objects_come_back_before_any_link_and_links_go_before_any_comes_back`, which fails with the old program, and `undo_revives_links_of_expired_objects.py`.

**Cost.** Up to four more readings of the feeds.
