# The fleet's benchmark did not start twice from one loaded store

**Who found it.** [A comparison of four builds](../cost-of-the-later-fixes.md), which lost three runs to it.

**How it showed.** With `LOADED`, the second run of `make bench-fleet` through proxies never became ready, and said that every shard was lost.

**The cause.** The benchmark stops its spare followers gracefully, so they save their caches. The next run starts from an older copy of the same cluster, and its followers take those caches.
They have seen writes that no voter has, so the shards stop, as they must.

**The fix.** With `LOADED`, [the script](../../benchmarks/lib/graph.sh) turns saved caches off, as the whole job's benchmark already did.

**The test.** CI runs no benchmark. By hand, we ran `start_loaded` twice on a small cluster, with writes and `stop_nodes` in between. The second start hung without the fix, and served with it.
