# An idle proxy shed the reads of some pipelines

An independent test of the proxy found both cases.

## Behind a blocking read

**How it showed.** Of 30,000 cached reads behind an `XREAD BLOCK 0`, 13,617 got `OVERLOADED`. A follower answered all in the same time.

**The cause.** Replies that waited for the `XREAD` filled the connection for 4 s, and [a read is shed after 3.5 s](bulk-load-waits-in-socket.md#through-a-proxy).

**It is open.** The expected failure is `proxy_sheds_hits_behind_blocking_read.py`. It held with a limit of 4.5 s for 0.5 s after a blocking read.

## Large answers after small ones

**It is open.** After 100,000 small reads, 500 to 1,200 of 1,500 reads of a 500 KB object got `OVERLOADED`, although the client kept reading.

**The cause.** The small answers open the connection's window. More large ones are then on their way than the 96 MiB that it may hold, and the proxy never stops reading a link.

**The test.** The expected failure `a_pipeline_of_large_objects_is_served_in_full_after_many_small_ones`, whose client pauses so that it fails every time.

**Not tried.** The proxy could ask again for an answer that it has discarded. That needs a rule which keeps room for the oldest read.
