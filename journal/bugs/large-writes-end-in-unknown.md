# A flood of large writes to many shards was not shed

**Status: fixed**, with no new format. An independent test of the limits found it.

**How it showed.** With 255 shards and no fault, 36 clients sent blocks of 4 MB. Shards lost their primaries, writes ended in `UNKNOWN`, and a leader with `--memory 256MiB` took up to 720 MiB (`testing/defects/writes/large_writes_end_in_unknown.py`).

**Cause.** Every limit on bytes was for one shard, and let a first write of any size pass, both in a follower and in a primary.

**Fix.** A follower has at most 12 MiB in flight over all shards, and 3 MiB for three seconds after a slow write. Beyond that a write goes only if it keeps its shard within an equal share, so small writes pass the large ones, also those of their own shard.
A leader that is not slow has [room of its own](slow-leader-takes-write-budget.md). The shards that wait take turns. Once a primary's worker holds twice its budget of proposals, it too counts the new write against the shard's share. Replicas [keep what does not fit on the disk](../log-memory.md).

**An attempt that failed.** With only a fixed limit the memory held, at 407 MiB, but 20 writes still ended in `UNKNOWN`: they had waited in the follower until too little time was left. A write that is held back is now refused a second sooner, as behind [a slow shard](../flooded-shards.md), and the limit falls after a slow write. We did not try those two apart.

**Tests.** The story `large_writes_to_many_shards_take_turns_and_a_small_one_passes_them`, and the planted defect `no-limit-on-bytes-in-flight`. The primary's stricter rule has no test of its own. On four cores of a shared machine, with its data in a tmpfs, the script then had 114 blocks acknowledged, 44 refused and none unknown, and a peak of 422 MiB.

**Cost.** One follower can send at most 12 MiB in a round trip, which is 80 MB/s to primaries that are 150 ms away, and a quarter of that just after a slow write. That is counted, and not measured. Hundreds of followers can still offer a leader more than it can take, and are then refused by its budget.
