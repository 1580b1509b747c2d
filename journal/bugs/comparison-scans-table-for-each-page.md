# `liana follow --compare` scanned the whole table for each page of differences

**It is fixed.**

**Found by** CI, where `a_comparison_with_many_differences_ends_although_a_schema_change_waits_for_its_scan` once timed out on busy cores. Beside twelve busy loops on two cores, it did so at the first try.

**Cause.** The command looks its suspects up 500 at a time, three times over. With the default `random_page_cost` of 4, PostgreSQL preferred a hash join with a scan of all 110,000 rows to 500 probes of the index: 13 ms in place of 1 ms, for each of 660 queries. `--copy-again` makes the same look-ups.

**Fix.** The command's sessions set `random_page_cost` to 1.

**Not chosen.** A lateral join forces the probes, but would scan the table for each key if no index fitted. `enable_seqscan = off` would also tax the copy's scan.

**Test.** The same one, unchanged. Under the same load, on a shared machine, it then passed twice in two runs. But those took 59 and 66 s with their set-up, and the command has 60 s, so a heavier load would still fail it. The rest of its time was not profiled.
