# `LINK.GET` of many ids left out links that exist

**Status: fixed.**

**Found by** an independent test of the sizes at which the read path changes.

**How it showed.** With no fault, a lookup of over 256 KiB of links, some of them on the disk, was answered with 1 of 200, at the right version and with no error. The follower remembered the others as absent, even for `FRESH`.

**Cause.** A batch of gets repeats each get whose block was deferred, after all the others. `StoreView::get_many` counted bytes inside the closure that is repeated, so later keys took the room of an earlier one, and the result ended there, far below its limit. An answer's size is all that says that it is cut short, so this one passed for whole.

**Fix.** [The batch keeps the budget itself](../../server/table-io/src/linux/batch.rs), and counts the finished results again from the first in each round. It returns exactly what gets in turn would. And [a lookup](../../core/state/src/read/items.rs) reads on until it has every row or is over its size, so it no longer relies on where a batch ends.

| Option | Why not |
|---|---|
| A get that once had room keeps it. | A deferred get has no size yet, so a cold batch would read all of its keys, whatever the limit. |
| The closure notes each key's size. | It cannot tell that its get was deferred, and such a get may return an older table's value. |

**The other callers.** `items_within`, prefetches, a load's check and a scan's page all go by the number of values returned, so they only lost time: some misses were shed and asked for again. The only other closure takes each of the getter's results once, and such a get is never deferred.

**Test.** `a_cold_store_answers_every_kind_of_read_as_the_engine_in_memory_does`, which fails once the old closure is put back, and `reads/lookup_of_many_links_omits_existing_ones.py`.

**Cost.** One addition for each result in each round of a batch.
