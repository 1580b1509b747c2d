# Through a proxy, a wide round of one changing list is refused

**Open.**

**Found by** a comparison of the manual with the contract. The manual had it as a difference of the proxy, and no test showed it.

**How it shows.** A plan looks up 1,001 links of one list in one round, while eight clients write that list. Through a proxy, the first plan got `UNAVAILABLE`. A follower answered 159,876 of them with no error.

**Cause.** A `READ` takes 1,000 items, so the proxy sends two. They may be answered from two versions, which promise 5 forbids, and it then refuses both.

**Not tried.** The proxy could send such a round, or the whole plan, to that id's follower as one `PLAN`.

**Test.** `proxy_refuses_wide_round_of_changing_list.py`, an expected failure.
