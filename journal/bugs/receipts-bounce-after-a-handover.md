# After a handover, each receipt of a block bounced between two leaders

The fuzzer's nodes never became idle (`liana-fuzz peers`, seed 1239 at b838b132). We expected a forged message, but none was needed.

A new primary passes to its predecessor each receipt that it does not await itself. The predecessor took that for the outcome of its own delivery, and [reported it](../local-commits.md) to every member.
So the new primary got it back, and passed it on again, for as long as a predecessor may have clients to answer. The simulator did not notice, since each repeat is harmless and they end by themselves. The fuzzer's clock stands still.

| Option | Verdict |
|---|---|
| Do not pass on what came as a report | Not built. A predecessor that has left the group gets no reports. |
| Pass it on as a report | Not built. A report counts only once its receiver has reached its position. |
| **Mark what is passed on, and do not report that** | Chosen. The mark is a number of attempt that no channel uses, so no encoding changes. |

In `a_receipt_is_passed_to_a_former_primary_only_once`, between regions 100 ms apart, one block's receipt was passed on 42 times, and now once. Nearer leaders would have repeated it more often. What that cost under load is unmeasured.

The same run of the fuzzer first found that [another fix](hung-courier-delays-links.md) looked up the region of whichever shard a report named, and so panicked on one that does not exist.
