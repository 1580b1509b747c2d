# A long pipeline of conditional blocks holds up other writes, or is refused

**Open.**

**Found by** a comparison of the manual with the contract. The manual had both as limits, and no test showed either.

**How it shows.** Each block checks that its user is not blocked, follows somebody, and raises the user's counter. Nothing has failed.

- The blocks are plain, and the regions 400 ms apart. Another client's write of that counter took 409 ms, and at most 5 ms when the blocks were sent one by one. The contract lets a write wait only for an isolated block.
- The blocks are isolated, and the regions 80 ms apart. Of 300, 248 got `UNAVAILABLE`. As plain blocks, all were made.

**Cause.** From the seventh on, such blocks are made as isolated ones, so that they need not [take turns](../dependent-writes.md#what-still-takes-turns). Their locks then hold up other writes. Why the blocks that were isolated anyway are slower was not traced here.

**Not tried.** No fix. To leave the blocks plain would bring back the shedding of long pipelines.

**Tests.** `write_waits_for_line_of_plain_blocks.py` and `long_line_of_isolated_follows_is_refused.py`, both expected failures.
