# HTTP responses under 256 KiB are charged to no budget

**How it showed.** 1,200 connections that read nothing took a follower to 532 MiB, against a bound of 352 (`http_small_responses_exhaust_memory`).

**Cause.** The budget assumed that a socket takes such a response at once.

**Fix.** Responses are charged from 16 KiB. A block reserves room for its response before it is sent. The metrics, reports and other responses outside the graph
have 32 MiB of their own. The number of connections follows `--client-memory`, which bounds their buffers.

**Test.** `http_memory::a_response_of_middling_size_is_charged_to_the_budget`.

**Cost.** While the budget is full, reads get 429 from 16 KiB. A `--client-memory` below 128 MiB allows fewer than 2,048 connections.

**Review.** The script held again.

**Further review.** 400 connections pipelined requests whose responses were just under 16 KiB, or 6 MiB, and read nothing. The follower peaked at 169 MiB, against a bound of 352.
