# A follower whose clocks were stopped repeats a write whose shard had no stream

**How it shows.** A follower takes a keyed write for a shard of which it has no stream, as is common with over 256 shards. A hypervisor stops all of its clocks for 20 minutes.
The client makes the write through another follower, and then writes a newer value. The first follower wakes, opens the stream, and makes the write again.

**Cause.** A write [expires by its shard's age](frozen-follower-repeats-once-write.md). Without a stream the follower does not know that age, so it dated the write when it first sent it.

**Fix.** Such a write keeps the Unix time of its arrival, and `limit_expiry` takes off the time from then until the watermark's `wall_us`.

**Test.** `a_write_does_not_outlive_its_key_in_a_stopped_follower_that_had_no_stream`. It fails without the fix.

**Cost.** A write that waits for its shard's first stream gets `UNAVAILABLE` if the follower's time is put forward by over a minute meanwhile, as when it has just started with a slow clock. Its retry succeeds. No format changes.

**Review.** `a_wrong_clock_refuses_no_retry_of_a_write_to_a_shard_without_a_stream` puts the clock of the primary, of the follower or of every node five minutes or a day ahead or behind, and then corrects it.
Only the first write after a follower's restart was ever refused. A fast primary refuses no more, since a follower caps each watermark's time at its own.
The fix also held with three leaders, with the other follower down, and with the connections unbroken. By reading, a relayed write needs nothing more, since the shard that relays it checks this expiry first.

## With a fast clock

A follower starts with a clock that is 20 minutes fast, and takes a write before it has reached any node. Its clocks then stop for 20 minutes. The write seemed not to have waited, and was made again.

**Fix.** A follower answers `UNAVAILABLE` to a keyed write that arrived before any leader had told it the time. A check for the token keys in the cache partition would have been shorter. But those keys come a round trip before the time,
and a write with a token or a link type waits in its session for the first leader, so it would have passed.

**Test.** `a_write_does_not_outlive_its_key_in_a_stopped_follower_that_had_just_started_with_a_fast_clock`.

**Cost.** Such a write used to wait, and must now be retried. A follower is not ready until it has the time.
