# Suspected bugs that have no test

These were found by reading the code, or were measured in ways that no test repeats. None is settled: each needs a reproduction, and then a place in [the known issues](../docs/known-issues.md) or a fix.
As far as we know, each costs a refusal, a delay or memory.

- By reading, one slow leader still [narrows the window of writes](bugs/slow-leader-sheds-for-all.md) for every shard, which could shed a bulk load to the others.
- By reading, a step of a follower's clock can still [refuse a held write that is rerouted](bugs/clock-step-expires-held-write.md).
- Leaders that a recovery gave up can [stop the recovered side](bugs/leftovers-stop-recovered-cluster.md) if the catalog was not recovered, and once made its shards lost.
- [The bound on a leader's memory for blocks](bounded-blocks.md) has gaps. A backup holds all of a cut's late writes in memory.
- Through a proxy, [very many reads behind a slow write](bugs/proxy-reads-behind-write-time-out.md) may time out.
- A leader that has forked and left a shard [shows its fork again when it restarts](bugs/judged-fork-is-shown-again.md). If the clocks are then earlier than the fork's writes, the shard could refuse.
  Five stories with clocks that went back did not show it. The voters also date a fork by their own watermark, which may be why.
- For 2.3 s after a stream opens, reads that time out on a busy leader [get `UNAVAILABLE`](bugs/timed-out-miss-says-overloaded.md), and not `OVERLOADED`.
- By reading, many large blocks of retypes at once, or one on a replica whose disk is far smaller than its primary's, can still [fill a small disk again and again](bugs/large-block-refills-small-disk.md).
- If a cache below the page cache answers [the disk's probe](bugs/hung-reads-fail-idle-node.md), the first write to a leader whose reads hang still fails.
- A flood of large merges or ranges [made up to 0.5% of another client's reads late](../docs/benchmarks.md#overload-and-greedy-neighbours).
- A keyed add [whose shards have moved between many retries](bugs/refused-add-keeps-its-placement.md) could need more round trips than its deadline allows. A story with ten refusals and moves between two shards, 300 ms apart, did not show it: the add took 0.33 s.
- A leader [needs 7 s to open 255 shards](bugs/slow-opening.md) on a slow disk, and [up to 23 s to replay the log of a large store](sizing-the-store.md#what-it-costs-and-what-is-left). Promise 6 counts it as lost meanwhile. Nobody has checked whether its region's refusals then stay within promise 4.
- A flood on so many connections that the follower reads under 4 MiB ahead on each [can be answered after 5 s](../docs/reference/fault-model.md#with-no-fault). Only a large send buffer has a test.
- The chart's stand-ins [let two leaders be evicted together](../docs/operate/install.md) for about five seconds, which is the period of their probe. A test would need Kubernetes's own evictions.

Other pages have what past runs left unsettled:

- [Failures that were seen once](untraced-failures.md). One was a leader's process that ended, and one a bootstrap that overlooked a saved cache's history.
- [Refusals on starved hosts in five regions](starved-hosts.md)
- [Scripts that fail on contended cores](contended-cores.md)
- [Gaps in the tests](gaps-in-the-tests.md)
