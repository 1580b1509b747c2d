# A leader that returned from an outage exhausted its memory, at every start

**Status: fixed**, with no new format. An independent test of the limits found it.

**How it showed.** With 255 shards, a leader that had missed 1.5 GB of writes took over 1,100 MiB with `--memory 256MiB`. Under the documented limit on its address space it aborted, and again at each later start. Once, the leader that sent it the log aborted too (`testing/defects/store/returning_leader_exhausts_memory.py`).

**Cause.** Every limit was for one shard. A replica held all of its unapplied entries in memory, acknowledged up to eight full appends beyond what it had applied, and read them all back at a start. A primary read a full append for each shard whenever it heard from the peer, and dropped what the connection had no room for.

**Fix.** [One budget for the log's entries](../log-memory.md).

**Tests.** The story `a_leader_that_has_missed_far_more_than_its_memory_for_entries_catches_up_within_that`, which misses 37 times its budget and has a power cut halfway; its planted defect `log-holds-every-entry`; and four unit tests in `core/log`. Half of the simulator's varied seeds have a budget of 2 or 32 KiB.

**Cost.** Not yet measured.
