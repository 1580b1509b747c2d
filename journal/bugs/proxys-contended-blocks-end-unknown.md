# Through a proxy, contended isolated blocks can end in `UNKNOWN`

**Status: open.** Nothing is lost, and a retry with the same `ONCE` key gets the outcome.

**Found by** [the final check](../final-check.md), in a history of five regions with proxies. One of 297 isolated blocks on six busy ids got `UNKNOWN` after 4.8 s, while a leader had been paused for 44 s.

**How it shows.** It needs no fault. In five regions, 15 clients each pipelined three isolated blocks on three of eight objects. Through proxies, 1 of 426 and 5 of 429 ended in `UNKNOWN`. Sent to the followers, none of 879 did.

**Cause, by reading.** A block that gets no turn is refused with `UNAVAILABLE` after 2.5 s. The proxy sends any such write again until it is 3 s old (`retry_parked` in [ordered.rs](../../tools/proxy/src/connection/ordered.rs)).
The follower gives that attempt another 2.5 s, but the proxy gives up at 4.8 s, and so turns a refusal into an unknown outcome. [The same mistake in the follower](contended-blocks-end-unknown.md) is fixed.

**A fix to try.** None has been tried. The proxy should pass on a refusal that another follower would repeat, or tell the follower how much time is left. An earlier last retry for every write would cost the retries after a follower's failure.

**Test.** `limits/proxys_contended_blocks_end_unknown.py`, as an expected failure. It is a race, and can hold.
