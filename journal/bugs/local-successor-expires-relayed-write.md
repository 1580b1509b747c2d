# Without couriers, a new primary let a relayed write expire

**Who found it.** The simulator, in rolling restarts, and then an independent test of the write path, on real processes.

**How it showed.** With `survive = "node"`, a write behind a block got `UNAVAILABLE the write was delayed for too long` during a graceful stop, after as little as 0.2 s. It had not been made.

**Cause.** A successor [leaves a relayed write to its predecessor](relayed-write-expires-in-handover.md) for 2.5 s from when it noted that write. But a secondary notes rows only in a cluster that has couriers, so that fix covered only `survive = "region"`.

**Fix.** If the successor has noted no such write, the time runs from when it first meets one.

**Test.** The story `a_successor_in_the_same_region_lets_no_relayed_write_expire`, which failed without the fix.

**Cost.** That of the earlier fix.
