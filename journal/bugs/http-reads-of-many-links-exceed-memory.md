# Reads of many small links over HTTP exceeded a follower's memory

**Status: fixed.**

**How it showed.** Found by an independent test of the clients and connectors. Twelve connections each read a million links, in responses of 48 MB. The follower took up to 789 MiB where 576 are allowed, and a read waited 12 s (`testing/defects/tools/http_reads_of_many_links_exceed_memory.py`).

**Cause.** A reply was decoded into a tree of values, whose spare capacity and small allocations were not charged. That tree was then copied into structs of strings, which were not charged at all. Conversions queued with no deadline.

**Fix.** A reply is kept as the bytes that came, so its charge is its size. A list's links are decoded one at a time, as their JSON is written. A conversion that cannot begin within 4.5 s of its command gets 429.

| Design | Peak | Longest wait | Reads answered in 25 s |
|---|---|---|---|
| Before | 789 MiB | 12.0 s | 27 |
| Undecoded replies, read a line at a time | 416 MiB | 9.5 s | 17 |
| Those, scanned a buffer at a time | 317 MiB | 5.1 s | 4 |
| And with room for the JSON reserved as the reply arrives | 262 and 269 MiB | 3.9 and 4.3 s | 34 and 33 |

The third failed because newer replies took the budget that a conversion needed to finish. To charge the tree's true size was not tried: one such read would then exceed the least default budget.

**Tests.** `a_response_of_many_small_links_takes_little_more_memory_than_its_json`, which fails on 1d5d46e6. Only the script examines the wait.

**Cost.** The follower's CPU time for one read, in two runs of each program. The machine was shared and very busy, and the new program was built without LTO.

| Read | Before | After |
|---|---|---|
| 10 links | 0.25 and 0.28 ms | 0.34 and 0.26 ms |
| A million links | 1.51 s | 1.29 s |
| 30 objects of 1 MiB | 165 and 172 ms | 198 and 190 ms |

Large objects are copied once more than they were.
