# A reader could get `/metrics` refused

**How it showed.** 1,500 connections each pipelined requests for `/openapi.json`, and read nothing. `/metrics` then got 429.

**Cause.** The responses outside the graph shared 32 MiB, and a new one was refused when that was full. A monitor has the same role as any reader, so roles could not divide it.

**Fix.** No such response is refused. The one that has waited longest is cut short instead, which closes its connection. A connection gets its body in copies of 16 KiB, so the
memory is really freed.

**Test.** `reports_that_are_not_read_take_bounded_memory_and_get_no_other_refused`.

**Cost.** One copy of each such response. A slow reader can lose its response, once 32 MiB of later ones are waiting.

**Review.** While up to 1,800 connections pipelined requests for the metrics, the status or the OpenAPI document, and read nothing, `/metrics` was always answered, and no node passed 145 MiB. But the probes [were late](readers-requests-delay-probes.md), which is fixed.
