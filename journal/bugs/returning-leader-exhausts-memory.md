# A leader that returned from an outage exhausted its memory, at every start

**Status: fixed**, with no new format. An independent test of the limits found it.

**How it showed.** With 255 shards, a leader that had missed 1.5 GB of writes took over 1,100 MiB with `--memory 256MiB`. Under the documented limit on its address space it aborted, and again at each later start. Once, the leader that sent it the log aborted too (`testing/defects/store/returning_leader_exhausts_memory.py`).

**Cause.** Every limit was for one shard. A replica held all of its unapplied entries in memory, acknowledged up to eight full appends beyond what it had applied, and read them all back at a start. A primary read a full append for each shard whenever it heard from the peer, and dropped what the connection had no room for.

**Fix.** [One budget for the log's entries](../log-memory.md).

**Tests.** The story `a_leader_that_has_missed_far_more_than_its_memory_for_entries_catches_up_within_that`, which misses 37 times its budget and has a power cut halfway; its planted defect `log-holds-every-entry`; and four unit tests in `core/log`. Half of the simulator's varied seeds have a budget of 2 or 32 KiB.

**Result.** These runs had four cores of a shared machine, builds without link-time optimisation, and mostly a tmpfs for their data.

| Missed | Peak with `--memory 256MiB` | At 1d5d46e6 |
|---|---|---|
| 150 MB | 250 MiB | 282 MiB |
| 250 MB | 262 MiB | 392 MiB |
| 1.5 GB | 354 MiB, where the healthy leaders took 345 | Over 1,100 MiB in the test's report |

Under the limit on its address space, 1d5d46e6 aborted twice on one store. This release then started on it, and caught up at 405 MiB with `--memory 384MiB`. We did not run an outage of 15 GB.

**Cost.** Nothing is read while the entries fit. To catch up with 150 MB took 8.9 s of CPU, where it took 7.4, in one run each. The 1.5 GB took 95 s, and about as much CPU as the other leaders had needed for those writes.
