# Wide plans took a proxy beyond its memory, or were refused by an idle one

**Status: fixed.** A review of the design and an independent test of the limits found these.

| How it showed | The cause | The fix |
|---|---|---|
| 900 clients with one plan of 20,000 items each took 1,100 MiB, where 384 are allowed. It now takes 131. | Memory was counted again after a 32nd of it had been *received*, and an answer of 20 KB becomes a round of 6 MB. | What allocates reports its growth, and a wide round waits until the thread has room. |
| A pipeline of 32 wide plans got `OVERLOADED` among each plan's items. | Every plan made its next round at once, and beyond 96 MiB every answer was refused. | A round is made when its turn comes, by the follower's rule. |
| A `MERGE` of 1,000 lists was always refused, although its reply had 125 KB. | All raw answers were kept until the round's end. | The interpreter takes them whenever they reach 256 KiB. |

[The design](../proxy-budget.md) has the reasons, and the cost for a render.

**Tests.** In `proxy::room`: `wide_plans_of_many_clients_wait_for_memory_and_get_no_client_closed`, `a_pipeline_of_wide_plans_goes_on_one_at_a_time` and `a_merge_of_more_than_the_proxys_memory_is_answered_as_at_a_follower`. Each failed before the fix.

**The cost.** A plan that gets no turn within 3.5 s is refused whole: 731 of those 900 were. Without memory to spare, a wide round may wait 50 ms for its turn.
