# A slow HTTP client keeps the memory for large requests for minutes

**How it showed.** It was a documented limit. A body that trickled, or a response that was never read, kept its share until the connection was five minutes old.

**Cause.** Each byte restarted the timeout of a request, and a response had none.

**Fix.** Each byte now earns only the time that it takes at 256 KiB/s, and a body that falls 30 seconds behind is dropped, in either direction.

**Test.** `http_memory::a_body_that_trickles_and_a_response_that_is_not_read_lose_their_memory`.

**Cost.** A client on a link slower than 256 KiB/s cannot move bodies of many megabytes. A client that keeps sending at that rate can still fill the budget.

**Review.** With only the deadline for unread responses turned off, the test fails at that step.

**Further review.** Five chunked bodies sent 6 MB at once, and then a byte a second with long chunk extensions. Each was dropped after 31 s.
