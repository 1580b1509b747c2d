# An idle proxy shed the reads of some pipelines

**Status: fixed.** An independent test of the proxy found both cases.

## Behind a blocking read

**How it showed.** Of 30,000 cached reads behind an `XREAD BLOCK 0`, 13,617 got `OVERLOADED`. A follower answered all in the same time.

**The cause.** Replies that waited for the `XREAD` counted as commands, and filled the connection for 4 s, and [a read is shed after 3.5 s](bulk-load-waits-in-socket.md#through-a-proxy).

**The fix.** A read that has its answer counts only by its memory, and one that is far back gives up its spare room. Reads beyond those 32 MiB are shed only after 4.5 s, if a blocking read has kept them waiting.

**The test.** `reads_that_have_their_answers_do_not_fill_a_connection_behind_a_blocking_read`, and `proxy_sheds_hits_behind_blocking_read.py`. No test of CI reaches the 4.5 s, since that would assert a speed.

**The cost.** A reallocation for each read that waits behind 2,048 others.

## Large answers after small ones

**How it showed.** After 100,000 small reads, 500 to 1,200 of 1,500 reads of a 500 KB object got `OVERLOADED`, although the client kept reading.

**The cause.** The small answers open the connection's window. More large ones are then on their way than the 96 MiB that it may hold, and the proxy never stops reading a link.

**The fix.** An answer that does not fit is dropped, and [asked for again when there is room](../proxy-budget.md). The read that the client waits for always has room.

**What failed.** With that alone, the test still failed now and then, with the follower's own refusal. A follower gives tickets for large hits, each ticket let another read onto the link, and the follower's limit on unread replies applies to the whole link.
So a part that is likely to be large keeps its place in the pacing when it has a ticket, and that refusal makes the proxy ask again too.

**The test.** `a_pipeline_of_large_objects_is_served_in_full_after_many_small_ones`.

**The cost.** The followers send some answers twice. Misses of over 256 KiB go about 8 MiB at a time for each connection, or for a second each.
