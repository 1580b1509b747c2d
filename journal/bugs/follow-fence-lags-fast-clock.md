# The fence of `liana follow` fell behind after a clock had been fast

It was found after [an earlier fix](follow-late-write.md).

A write raises a fence to at most a minute beyond its shard's version. A clock that is fast for a moment leaves the checkpoint's shard ahead of idle ones, and their fences then stayed
at the first batch. The tool now raises the fence itself whenever its number is beyond what a write is known to reach: once a minute, or for each batch while the versions are that far apart.
Those batches need every shard. The test is `each_batch_raises_the_fence_although_the_checkpoints_versions_are_an_hour_ahead`.

**Review.** A reviewer put a real server's clock one and two hours ahead for a moment, held back 18 writes of a later batch, and killed the command. They were delivered with new `ONCE` keys after a new copy, and after a plain restart, and none took effect.
