# A conditional block of 49 KB needed over 1 GiB on every replica, and again at each restart

- **Symptom.** A block of 1,000 `OBJ.DEL id IFVERSION v` on objects of 1 MiB took each leader past 1 GiB. The entry was committed, so a leader with a memory limit was killed at every start.
- **Cause.** The check of the conditions loaded every object before it checked any. The prefetch did the same on its own: it bounded its lookups by number (2,048), and dropped the rows only after it had read them all.
- **Fix.** The check reads an object when it reaches its first write, and keeps only the type, the version and what the block itself has written. In the prefetch, an object's lookup counts as sixteen, so a node reads 128 objects at a time. No outcome changes, in any format.
- **Tests.** `a_block_with_conditions_on_many_large_objects_holds_few_of_them_at_a_time`, and `a_node_reads_no_more_than_128_objects_at_a_time`.
- **Cost.** Writes to objects have fewer reads in flight, which lowers their top rate on a disk with a long latency. That was not measured.
- **Left.** Such a block still read its gigabyte on its worker's thread, until [a later fix](large-block-stalls-worker.md).

**Review.** The old and the new check were compared by reading, and give the same outcomes and costs before format 10. One of the two scripts was run again, and held.

**Further review.** All four workers of a leader with `--memory 256MiB` got blocks of conditional puts, updates and merges at once, each on 250 objects of 1 MiB, and then deletes that succeeded. It peaked at 348 MiB.
