# Large atomic reads stopped a proxy's other clients

**Status: fixed.** An independent test of the limits found both cases.

**How it showed.** Another client's hit waited for 5 to 7 s, or failed, beside one `ATOMIC` plan with a reply of 42 MB, or a pipeline of 64 atomic reads of 20 MB.

**The causes.** A link parsed an incomplete reply from its start after each 64 KiB, which takes a time that grows with the square of the size. And an atomic read weighed as one item, so the pacing put all 64 on the shared link together.

**The fix.** `PartialReply` remembers how far a reply has been checked. An atomic read weighs as its items, and an atomic plan as the most that it can read. Once it has a ticket, it [counts by its likely size](large-tickets-hold-up-pipeline.md).

**Tests.** `the_start_of_an_incomplete_reply_is_not_parsed_again_for_each_piece` and `a_client_that_does_not_read_has_few_of_its_large_atomic_reads_sent`, each of which fails without its fix. Only `large_atomic_plan_freezes_proxy.py` times the whole.

**The cost.** A connection's atomic plans that can read 256 items or more go one at a time until each has its answer or a ticket, even if they find few.

**What is left.** Such a reply still comes in one piece on a shared link. Beside the plan of 42 MB, which takes 0.7 s, another client's hit waits for 0.6 s. Beside the pipeline it waits for 0.2 s.
