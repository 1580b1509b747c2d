# A version counted as seen while its reply was still waiting

**Status: fixed.** The case that first showed it was a mistake of the checker.

**How it showed.** In `wide`, seed 845027, a region that was cut off refused a list to a connection with tickets. An earlier `READ` had shown a newer version of that list, but was still waiting for another item, and promise 8 binds only reads that are sent after an answer.

**With tickets, the refusal is right.** The item had reached the client over a second before the refused read was sent, with a ticket in place of the other item. Promises 7 and 8 apply item by item, and a client may use an item as soon as it has it.
The checker dated all of a `READ`'s items by the last one. It now dates each by its own arrival, which makes its check of promise 8 stricter.

**Without tickets, it was a bug.** The hit's reply waits in the follower behind the miss, for 2.4 s or more in a partition. Its version was recorded at once, so a deeper read of that list in the meantime was refused after the fallback.

**Fix.** A version whose reply waits behind another [is recorded when that reply can be sent](../../core/follower/src/fallback/unsent_versions.rs). A connection's own writes are recorded at once, as before.

**Test.** The story `a_hit_counts_as_seen_once_its_reply_has_been_sent` stages both cases, and failed without the fix.

**Cost.** Up to 1,024 such versions for each connection, in 48 KiB. Further ones count as seen at once. So does a reply that waits for no other, although the client may send a read while it is on its way.

**Review.** Nothing was found. Every byte leaves through one function, which records the versions before more input is taken, and the story fails without that.
In `wide`, seed 720532, every promise was kept, 4,205 items were dated before the end of their `READ`, and `--falsify` made each check fail that had a case.
The new dates can only raise the floors of promise 8, and they excuse a refusal only where that promise then demands it.
