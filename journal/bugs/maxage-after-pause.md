# `MAXAGE` returned stale data after a busy follower was paused

**How it showed.** After a pause of 1.5 s, reads with `MAXAGE 500` missed a write from the start of the pause (`testing/defects/reads/maxage_after_pause_is_stale.py`).

**Cause.** A worker read the clock at the start of an iteration, and its sockets later. A command that arrived in between was given a time before its arrival.
So were its deadline, and the check of whether the shard's reads are being held.

**Fix.** The clock is read after the input: by a follower's worker after each batch of sockets, by a cache partition after it has taken its jobs and messages, and by a leader's worker after it has
counted its inputs. The last of these could date a link and its version before the write had been sent. The network threads use their reading only for the silence of connections, and the exchange of clocks already read its own.

**Test.** `freezes::maxage_counts_from_a_reads_arrival_although_its_thread_was_stopped_in_mid_iteration` stops a real thread just after it has read the clock.

**Cost.** One reading of the clocks for each 32 sockets.

**Review.** An independent reviewer read where the follower's workers, its partitions and the leader's workers read the clock, found no reading that comes before its input, and reran the script, which held.

**Further review.** In twelve pauses of 0.4 to 2 s, 600 reads over HTTP, and 600 `READ`s behind a pipeline or in a block, all saw the write from the start of the pause.

**Review.** Another reviewer paused the follower, its leader and the primary, and killed leaders, 29 times in a minute. None of 2,106 reads of a list with `MAXAGE` 0, 100 or 500, alone or in `READ`, missed a write.
