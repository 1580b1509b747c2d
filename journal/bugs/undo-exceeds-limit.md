# An undo takes a list beyond its `LIMIT`, and does not say so

**The list is now named.** It can still exceed its limit, which [no undo can prevent](#why-no-undo-can-keep-the-limit-of-a-list-that-was-filled-before-it).

**Found by** a reading of the manual, and shown on real processes by an independent test.

**How it showed.** A mistake deleted the three members of a full group, and three others joined. The undo left six, and its report did not name the list.

**Cause.** A limit is an argument of each add, and is stored nowhere, so the undo cannot judge it.

**Fix.** The report names each list that gets a link back, and also has had one that it lacked at the window's start, on both sides of a type with an inverse. Any other list ends with a subset of its earlier links, or with no link from the undo. A dry run and a second run name the same lists.
Links are now deleted before any is added, so a list that is not named is within its limit in between too.

**Not chosen.** To leave out the links of such a list. Most lists have no limit, and a purged celebrity's would all stay empty once a single fan had come. For the same reason, most of the named lists need no care.

**Tests.** `each_list_that_may_end_longer_than_it_ever_was_is_named`, which fails with the old program, and `undo_exceeds_limit.py`. `undo_takes_list_beyond_its_limit.py` is an expected failure for what is left.

**Cost.** The plan holds one entry for each list of a link that it may bring back.

## Why no undo can keep the limit of a list that was filled before it

Take a list of `LIMIT 1`. Its link A is deleted in the window, and B is added after it. The contract says that an undo gives A its earlier state, since A has not been written since, and that it leaves B alone. So the list ends with two links under any undo that keeps the contract, even one that knows the limit.
The promise of `LIMIT` covers a list all of whose links are added with it, and the undo's add has none.

Nor does the undo know the limit. The same writes without `LIMIT` leave the same changes in the feed and the backup, and there the undo must bring A back and succeed. A new mark in the feed could tell the two apart, but would only let the undo break the other promise.

So the exit code stays 0: an error means that the undo is unfinished and must be run again, and a second run names the same lists. The report no longer ends with its counts alone, but with how many lists are to be checked. `each_list_that_may_end_longer_than_it_ever_was_is_named` demands that line.

## A place that the undo frees itself

**This is open,** and the argument above does not cover it, as an independent test showed. The window swaps A for B in a full list. The undo deletes every B before it adds any A, and a client's add with `LIMIT` takes the place meanwhile. About 10 of 2,000 lists ended with two links. The undo names them, but `--dry-run` cannot.

`undo_frees_place_and_exceeds_limit.py` is an expected failure.

**An attempt that failed: add first, and delete afterwards.** No place is then ever free, and that script passes. But a reader that polled 20 of the lists shows the price. One run of each:

| Order | Lists that end with two links, of 2,000 | Lists that were read with two during the undo, of 20 |
|---|---|---|
| Deletes first, as now | 11 | 0 |
| Adds first | 0 | 20 |

Every swapped list would pass its limit with no race at all, and stay so if the undo stopped. That is worse, so it was taken back.

**Why a fix needs a new format.** A full list must never have one link fewer, or a client takes the place, nor one more. So the delete and the add must be one step, which only a block or a `LINK.REPLACE` is. Neither can hold a watch in format 13 or 14: `WATCHED` is an operation around a single write, and a leader refuses a block with `IFLINK`.
A block's own conditions see only whether a link exists. They pass although a client has just written B again, or has deleted the absent A, and the block would then destroy that acknowledged write.
Nor does it help to add A with a `LIMIT` of the list's length: that takes no watch either, and would keep links out of lists that have no limit.

To send each list's delete and add together would shorten the race, but not end it. A new format would need watches among a block's conditions.
