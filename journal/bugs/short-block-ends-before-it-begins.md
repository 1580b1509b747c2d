# A short blocking read behind a slow write did not block

**Who found it.** An independent test of the clients.

**How it showed.** `XREAD BLOCK 250` from `$`, behind a distant write, answered nil although its stream changed every 20 ms.

**The cause.** Followers and the proxy counted the time to block from the command's arrival, and the wait for the write used it up.

**The fix.** It counts from when the read begins, and still ends 4 s after its arrival.

**The test.** `a_short_blocking_read_behind_a_slow_write_still_blocks`.

**The cost.** None.
