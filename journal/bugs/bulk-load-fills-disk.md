# A bulk load that did not fit closed the cluster until a disk had grown

**Status: fixed**, by an estimate. An independent test of the operator's tools found it.

**How it showed.** Ten million links were loaded into a server with a disk of 300 MiB. The staged rows fitted and their tables did not. The load was committed, so nothing could be read or deleted, and neither a restart nor `--end-bulk` helped (`testing/defects/tools/bulk_load_fills_disk_and_never_opens.py`).

**Cause.** Nothing compared the free space with the tables before the commit, after which a load can only be finished.

**Fix.** Each leader reports its free space. Once the rows are staged, and before the cluster is closed, the tool estimates each leader's tables, and abandons the load if they would not fit. It [makes the rows of a sample of each chunk](bulk-load-estimate-is-wrong.md), and compresses them as the store would.
To build the tables during the check would be exact, but would double the time for which the cluster is closed.

**What is left.** The estimate can be wrong either way, and a disk can fill from something else during the load. That is a full disk with a closed cluster, which opens once the disk has grown. A leader of the previous release reports no figure, and is not checked.

**Test.** `a_bulk_load_whose_tables_would_fill_the_disk_is_abandoned_and_a_smaller_one_is_made`.

**Cost.** The tool makes and compresses the rows of an eighth of the records, and asks each leader once.
