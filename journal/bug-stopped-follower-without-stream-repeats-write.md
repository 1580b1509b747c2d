# A follower whose clocks were stopped repeats a write whose shard had no stream

**Status: open.** A fix was built, and is not merged. The script is `stories/stopped_follower_without_stream_repeats_write.py`.

**How it shows.** A follower takes a keyed write for a shard of which it has no stream, as is common with over 256 shards. A hypervisor stops all of its clocks for 20 minutes.
The client makes the write through another follower, and then writes a newer value. The first follower wakes, opens the stream, and makes the write again.

**Cause.** A write [expires by its shard's age](bug-frozen-follower-repeats-once-write.md). Without a stream the follower does not know that age, so it dates the write when it first sends it.

**Attempt.** Such a write kept the Unix time of its arrival, and `limit_expiry` took off the time from then until the watermark's `wall_us`. The story then passed, also if the follower's clock had been 20 minutes fast.
A follower whose clock was two minutes slow still took a write. In both cases the follower had had 3 s to correct its clock.

It is not merged, since it came after the long run of seeds had begun, and it makes a write depend on two nodes' wall clocks. A primary whose clock is over a minute ahead of the follower's corrected one would refuse the first write to each shard.
That was not tested. The attempt also leaves the expiry of a relayed write as it is.
