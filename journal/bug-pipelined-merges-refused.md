# Pipelined merges into a large object fail with no fault

**How it shows.** The profile `heavy` of the check of the promises found it, on a2adec98 too. `pipelined_merges_fail_with_no_fault.py` shows it alone.

**The cause.** A shard turns a merge away as too costly for its log entry, and applies a later one of the same connection. The earlier merge can then no longer keep its order, and gets `UNAVAILABLE`.

**It is open.** No fix has been tried.
