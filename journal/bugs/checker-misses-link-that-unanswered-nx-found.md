# The check of isolated blocks missed the order in which an unanswered `NX` had found its link

**Status: fixed.** It was a mistake of the checker. The server was right.

**Found by** CI, once in three runs of `a_region_that_is_cut_off_after_another_fault_or_restarts_meanwhile_keeps_every_promise`. [The history](../unexplained-contest.jsonl.gz) can be unpacked and given to `liana verify check`.

**How it showed.** "No serial order explains the history". Id 1 was being purged. Block 206, whose outcome was unknown, added its links `liked_by 3` with `NX` and `liked_by 2` without, and put object 0, which transaction 214 then updated. The feed has this order:

| Version, from 1799591000000000 | Step | Changes |
|---|---|---|
| 79,524,914 and 79,805,120 | The purges 200 and 210 | Object 1 is deleted, and both links await their deletes. |
| 79,784,770 and 79,845,456 | The purge's delete | `liked_by 2` goes, on both sides. |
| 79,945,472 to 80,005,569 | Block 206 | `NX` finds `liked_by 3`, and changes nothing. `liked_by 2` is added, and object 0 is put. |
| 80,005,570 | Transaction 214 | Object 0 is updated. |
| 80,005,571 and 80,056,160 | The purge's delete | `liked_by 3` goes, since the contract says that `NX` does not save it. |

**Cause.** A purge's deletes have no client, so the search makes them only when a unit needs them. It starts from all the deletes that the unit can notice, less those that its reply rules out, and then drops what it can.
Block 206 had no reply. With no delete it did not fit, and with both its `NX` would have added a link that the feed lacks. The search never tried one without the other. Retypes in doubt had a like rule, but only for all of a block's or none.

**Fix.** For a unit without a reply, [the search](../../tools/isolation/src/check/search.rs) tries every set of the links that its `NX`s and retypes name. It then finds an order for the whole history.
The specification, against which each step is checked, has not changed. So the search has more candidates, and accepts no order that it would have rejected.

**Test.** `a_block_in_doubt_may_find_one_link_of_a_purge_and_miss_another`, which also tells two lies about its history.

**Further checks.** Seven other contests were recorded on real processes. In 2,500 copies of them, 5% of the isolated blocks' and single writes' outcomes were made unknown, which leaves a history true.
The old search raised two false alarms, and the new one none. Both objected to one copy, in which a read named a write whose acknowledgment had been taken away.
In 100 copies with one lie each (a change dropped, a time altered, or an acknowledged write called refused), both alarmed for the same 99.

The seeds of `--isolation` still catch *isolation-write-ignores-locks*, *isolation-check-takes-no-lock*, *isolation-part-ignores-locks* and *isolation-purge-deletes-locked-link* by this search, each within four seeds. Every planted defect of isolated blocks is still caught by its story.
