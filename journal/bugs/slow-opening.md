# A leader with many shards took minutes to start on a slow disk

- **How it showed.** With 255 shards and 50 MB of data, a leader joined after 12.5 s at 1 ms a read, and not within 150 s at 50 ms. While a leader reopened its store after a failure of the disk,
  its last report also aged, so `/health` failed after 30 s, and a probe would have started the opening again.
- **Cause.** The workers opened one after another, and so did their replicas. Each replica makes several scans, and each scan seeks in every table.
- **Fix.** The workers open concurrently, and each opens up to 64 replicas at once (`Engine::read_concurrently`). Replicas that meet damage take the old path, in order. `/health` ignores the age of a
  report while the store is being opened.
- **Measured** once each, with 255 shards, 48 MB, two workers and `slow_disk.c`, until all replicas were open: 8.3 s became 0.4 s at 1 ms, and 36 s became 1.0 s at 5 ms. At 50 ms it takes 7.4 s.
- **Tests.** `saved_replicas_are_opened_concurrently`, `a_leader_is_not_overdue_while_it_opens_its_store_again`.
- **Cost.** An opening that hangs for good passes `/health`, as it always has at a first start.
- **What remains.** A store that was rolled back or salvaged still opens its replicas one after another.

**Review.** A reviewer killed a leader with 255 shards in the middle of its opening, on a disk that takes 20 ms. The next start was ready after 3.5 s, and `liana check` passed. A salvaged store was not tried.
