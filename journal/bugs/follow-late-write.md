# A delayed write of `liana follow` overtook a new copy

**How it showed.** In `follow_late_write_overtakes_new_copy.py`, a proxy keeps one write back until the next run has copied the tables again. Liana then had the old value for good.
A repeated write could also overtake a later batch, once its `ONCE` key had been forgotten.

**Cause.** A new copy has other values and another `ONCE` key than the run before it, so it could only wait for that run's writes. Nothing bounds a delay in the network.

**Fix.** Each write carries a fencing token, which is derived from the checkpoint's version, and so rises with each batch and each process. A shard remembers the highest token for
each mapping, and refuses a lower one. A new copy first raises the token on every shard, and waits for the outboxes, so its scan sees all that the earlier runs will ever write.
`--finish` does the same. The deletes that precede a batch's other writes have a token of their own, since one item can be in both.

A deadline for each write was rejected. It would need the tool's clock to agree with the shards', and a new copy would have to wait it out.

**Tests.** `a_write_with_a_lower_fence_is_refused_however_late_it_comes` and `a_write_that_arrives_after_a_new_copy_does_not_bring_its_deleted_row_back`.

**Cost.** A kind of write, an admin command and a row for each mapping in format 10. Each write takes about 16 more bytes and one more cached read. A copy, a process's first batch
and `--finish` need every shard. Before format 10 is finalised the bug remains, so a new copy still waits six seconds. If a recovery lowers the checkpoint's version below a token,
the writes are refused until the clock has passed it, or until `SHARD.FENCE` removes the fence.

**Review.** A fast clock could leave the fences behind.

**Found later.**

- [The fence of `liana follow` fell behind after a clock had been fast](follow-fence-lags-fast-clock.md)
