# A reader's flood of requests delayed the liveness probe by five seconds

- **How it showed.** With the `read` role, 1,800 connections pipelined requests for a leader's metrics. `/health` then took 5 s, which is the chart's timeout (`readers_requests_delay_liveness_probe.py`).
- **Cause.** One thread serves every HTTP connection in turn. A probe's new connection needs several turns, and each came after 1,800 others. [The earlier fix](readers-fail-liveness-probe.md) had kept it only a place.
- **Fix.** The requests of callers that have logged in wait in a queue, from which sixteen begin before the thread looks at its sockets again. The probes of the same run take under 30 ms.
- **Test.** `few_waiting_requests_begin_before_a_socket_that_has_become_readable_is_served`.
- **Cost.** Each such request waits for one more poll of the sockets. That was not measured.

**Review.** The test passed without the queue, because its probe was over before the flood had begun. Its flood now goes on, and its probe takes three steps, so it fails without the queue.
The same flood from 1,800 connections that had not logged in, and so do not queue, delayed no probe by more than 150 ms: all but 64 of them are evicted.

**Review of the new test.** It is stricter than the old one, and has the same limit of 500. Without the queue, 11,706 requests began and it failed. With the queue it passed 100 runs of 100 on two cores.
