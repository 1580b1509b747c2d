# The estimate of a bulk load's tables was wrong both ways

**Status: fixed.** An independent test of [the check for room](bulk-load-fills-disk.md) found it.

**How it showed.** Two million small objects were refused on a disk that they fit (`testing/defects/tools/bulk_load_that_fits_is_refused.py`). And 200,000 JSON documents with the same fields passed the check, filled the disk and kept the server closed (`bulk_load_of_similar_documents_closes_cluster.py`).

**Cause: the first design failed.** Commits fdff7622 and 4efd1c42 counted 32 bytes for each record, and twice what 16 KiB of the chunk deflated to. The 32 was fitted to one load, of long lists, and a small object takes 12 in all. Deflate over 16 KiB gains from what rows have in common, whereas the store compresses each block of 2 KiB by itself, with LZ4.

**Fix.** The tool makes the real rows of an eighth of each chunk, with the shard's own code. It lays them out in blocks as RocksDB does, compresses those with the same LZ4, and adds the filter and the index. The check asks for a tenth more than that. A figure for each kind of record was not tried, since the tool cannot tell from a record whether its list is long, and the figures would go stale with the rows.

| Load | Estimate, KiB | Ingested tables, KiB | The tool's user CPU before and after, s |
|---|---|---|---|
| 4 million small objects | 45,710 | 45,648 | 3.0, 3.3 |
| 100,000 similar documents | 89,954 | 82,487 | 4.6, 4.6 |
| 3 million links in long lists, with inverses | 85,381 | 83,566 | 2.7, 3.1 |
| 2 million links in short lists, with inverses | 83,144 | 82,339 | 2.1, 2.4 |

**Cost.** The last column, from one run each on a shared machine. The tool now depends on `liana-state`, and on `lz4`, which wraps the library that RocksDB already links.

**Tests.** `a_bulk_load_of_small_objects_that_fit_the_disk_is_made` and `a_bulk_load_of_similar_documents_that_would_fill_the_disk_is_abandoned` both fail with the first design. The second, and the check's first test, also fail with the release that has no check.

**What is left.** The sample [failed on mixed sizes](bulk-load-estimate-misses-mixed-sizes.md), and is gone. The sizes of blocks and filters are repeated in `room.rs`. Each leader is judged alone, although those of `liana dev` share a disk.
