# One cut-off follower failed deep pipelines of reads through a proxy

**Who found it.** An independent test of the proxy, after it [had begun to shed late reads](bulk-load-waits-in-socket.md#through-a-proxy).

**How it showed.** One of two followers was cut off while four clients sent batches of 80,000 uncached reads. Up to 105,000 reads got `OVERLOADED`, where 6c20c262 failed none.

**The cause.** A follower takes about 3 s to say that it is cut off, and a read is shed after 3.5 s in the backlog. Until then, each window of reads waited there for a second before it was sent to another follower.
A pipeline that had moved to its private link was not sent to another at all.

**The fix.** A read that is on the private link only to escape the pacing is retried like any other. Once a second follower has answered a read on which the first has sat for a second, the rest of that pipeline avoids the first.
A slow or lost leader delays both followers alike, and so moves nothing.

**A failed attempt.** Keeping those reads off the private link unless followers are 3 ms away left the wait of each window.

**The tests.** `a_deep_pipeline_of_misses_leaves_a_follower_that_is_cut_off`, and `proxy_cut_follower_fails_pipeline.py`.

**The cost.** The rest of the pipeline misses at followers that do not own its ids, even if the fault ends first. Each pipeline still loses a second, so one that needs over 2.5 s without a fault can be shed.
