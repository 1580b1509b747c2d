# `liana recover` did not say that it may lose writes to readable items

**Status: fixed.**

**How it showed.** The command listed the unreadable ids of a copy as its whole loss. But it also leaves out the blocks and conditions that it [cannot decide](undecided-block-misleads-recovery.md), whose items may have other ids.

**Cause.** The list was made only from the unreadable ranges.

**Fix.** If a copy may lack objects or links, [the list](../../tools/admin/src/recover/text/phrases.rs) also says that some of its newest writes to other ids may be lost. It does not name them.

**Test.** `a_copy_that_lacks_items_is_said_to_lose_the_writes_that_it_cannot_decide`, which fails without the fix.

**Cost.** The warning also appears if the end of the log has no such write.
