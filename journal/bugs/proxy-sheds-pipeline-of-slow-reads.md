# A proxy sheds a new connection's pipeline of slow plans

**It is open.** The previous release does it too.

**Found by** an independent test of the clients and connectors.

**How it showed.** A new connection pipelines 300 `FRESH` plans of ten rounds, between regions that are 150 ms apart. A follower answers all in under 2 s. The proxy refuses 108.

**Cause.** A connection's window starts at 64 reads, and doubles only as they are answered. Two windows take 3.5 s, and the rest have then waited too long.

**Not tried.** The window is what bounds the proxy's memory while the sizes of the answers are unknown. Opening it by time would let a slow follower's large answers arrive all together.

**Test.** `proxy_sheds_pipeline_of_fresh_plans.py` is an expected failure.
