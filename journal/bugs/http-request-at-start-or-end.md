# HTTP requests failed at a follower's start, and at the end of a connection's lifetime

**How it showed.** In eight of eight starts of a follower, the first HTTP request got 503, "it is still starting" (`starting_follower_refuses_http.py`). Twelve kinds of command over the Redis protocol were never refused.
And the check of the promises twice got no response on an HTTP connection that was just five minutes old (`http_lifetime_breaks_a_request.py`).

**Cause.** The HTTP server starts before the follower's workers, and did not wait for them as a listener's backlog does. At the end of its lifetime an idle connection was closed
unannounced, while a request could be on its way.

**Fix.** A request waits up to 300 ms for the workers. A connection that has reached its lifetime stays open, and its next response says `Connection: close`.

**Tests.** `a_request_that_comes_just_before_the_workers_start_is_not_refused` and `a_request_that_comes_at_the_end_of_a_connections_lifetime_is_answered_and_is_the_last`.

**Cost.** A connection that trickles lasts 30 seconds longer. A standalone server that is still opening its store refuses as before, and has not yet printed `ready`.
