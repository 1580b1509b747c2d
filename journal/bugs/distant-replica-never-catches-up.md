# A distant replica never caught up with a busy leader

**It is fixed** up to four times the old rate, where the connection and the replica can carry that.

**How it showed.** By reading: a replica that was far behind was sent 9 MiB in each round trip. At 300 ms it stayed behind a leader that wrote over 30 MB/s. A story with a thousandth of the sizes reproduces it.

**Cause.** The window was fixed, so that it would make no long queue in front of other shards' messages.

**Fix.** [The window grows](../../core/consensus/src/replication/catch_up_window.rs) by a quarter in each round in which the replica gains little, and is acknowledged within one and a half of the round trips in the cluster config.
A slower round halves the growth. Sizing it by the round trip alone would fill the connection's buffer wherever TCP is the limit, as it is with Linux's default buffers, and appends are dropped at 16 MiB.

**Test.** The story `a_distant_replica_catches_up_with_a_shard_that_is_written_faster_than_its_usual_window`. We did not try it on real processes at full size.

**Cost.** Up to 36 MiB can be on its way to one peer. Nothing slows the writers for a replica that lacks the bandwidth or the CPU.

**Review.** The story fails if the window never grows. We only read the rest, and found nothing.
