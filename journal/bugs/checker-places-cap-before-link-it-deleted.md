# The check of isolated blocks put a `KEEP` before the add of a link that it had deleted

**Status: fixed.** It was a mistake of the checker. The server and its feed were right.

**Found by** `liana-sim --isolation --seeds 8132`, at 0aa90f65, during the work on atomic reads.

**How it showed.** "No serial order explains the history", after the search had given up twice. A `CONFLICT` had no place, since the longest order still had the link `1248 pin 1314`, which the block had found absent.

| Version, from 1800000241000000 | Step | The list `1248 pin` afterwards |
|---|---|---|
| 3,248 | | 1011, 1701 |
| | A plain block with `LINK.ADD 1248 pin 1120 KEEP 2` is sent, and waits behind its connection's other blocks. | |
| 502,882 | An isolated block adds 1314. | 1011, 1701, 1314 |
| 742,608 | The `KEEP` adds 1120, and deletes 1120 and 1314. | 1011, 1701 |

**Cause.** The `KEEP` also seemed to fit before the add of 1314, where it would have deleted only its own link. One rule rejects such a place: no change at the `KEEP`'s version may be left over.
But it looked only at each link's next change, which for 1314 was the add. No other step could then make the delete, and that showed only when the link was next used, 0.4 s later.
The orders of all the steps in between were more than the million states that the search tries.

**Fix.** [The rule](../../tools/isolation/src/check/graph.rs) looks at all of a link's changes that are left. It rejects more steps than before and accepts no new one, so the check is as strict.

**Test.** `a_cap_cannot_come_before_the_add_of_a_link_that_it_has_deleted`. With the fix alone added to 0aa90f65, the seed passes.

**Cost.** None that we could see. The seed takes 23 s, where it took 214 s to fail.
