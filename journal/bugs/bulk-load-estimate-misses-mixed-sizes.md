# The estimate of a bulk load's tables failed on mixed sizes

**Status: fixed.** An independent test of the operator's tools found it, in [the second design of the estimate](bulk-load-estimate-is-wrong.md).

**How it showed.** Small documents with a large random one among every 40 passed the check, filled the disk and kept the server closed (`testing/defects/tools/bulk_load_of_mixed_sizes_closes_cluster.py`). And a restore of large documents beside bare links was estimated at 544 MiB and refused, although its store took 77 MiB (`restore_that_fits_is_refused.py`).

**Cause.** The tool measured an eighth of each chunk's records, chosen by their number, and scaled the result by their bytes. The one record that had most of a chunk's bytes was seldom in the sample, so it got the ratio of its small neighbours.

**Fix.** The tool measures every row. A sample by bytes was not tried: links take far more room than their bytes and documents far less, so some mix would mislead it too.

**Cost.** The tool's user CPU in seconds, from two alternating runs each on a busy machine. Only the earlier build had link-time optimisation. The work runs on the 16 merging threads, and the whole load's time varied too much to show a difference.

| Load | Before | After |
|---|---|---|
| 2 million small objects | 0.72, 0.74 | 1.26, 1.29 |
| 1.5 million links in long lists, with inverses | 0.78, 0.75 | 1.83, 1.43 |

**Tests.** `a_chunk_of_mixed_sizes_takes_what_its_parts_take`, and the two scripts.
