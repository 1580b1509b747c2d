# A proxy refused a part of a pipeline after a bulk load

**Status: fixed.**

**How it showed.** One of two followers was cut off during a bulk load. Of the next 100 pipelined reads through the proxy, 51 got `UNAVAILABLE`, although the other follower could have answered them.

**Cause.** The cut-off follower answered its share at once, from before the load. An earlier read of the pipeline then came back with the load, so those answers could not be shown. The proxy had kept only their replies, and could not ask again.

**Fix.** A read keeps its command until its reply leaves. When an outdated one reaches the front of the queue, all outdated reads start again together. None of the 100 fails now.

**Cost.** A reply that waits for an earlier one keeps its read's buffer, of 768 bytes or more, which counts towards the connection's limit. It is no longer copied to a buffer of its own.
In alternating runs of `make measure-proxy` at 3,000 renders/s on a busy machine, the proxy took 110, 115 and 120 µs for a render before, and 120, 119 and 113 after. Those clients do not pipeline.

**Tests.** `proxy_refuses_pipeline_after_load.py`, and the two tests in `proxy::bulk_loads` whose names end in `are_asked_again`.
