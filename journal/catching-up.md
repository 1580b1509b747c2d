# A replica that returns must not stall the others

**Problem.** When two regions came back after 35 s of heavy writes, the *healthy* regions refused reads, for over 30 s where cores were few.
Leaders' turns took a second or two, and so followers heard no offers and went stale.

**Wrong guess.** For several rounds we put it down to a saturated machine, and [tuned the followers](serving-stale-data.md) to put up with it. We next suspected the followers'
window of writes, which never narrows below 2,048.

**How we knew.** The machine's loopback carried 820 MB/s after a heal, against 215 MB/s during the cut, and the leaders' profile showed reads of the log. Raft
counts appends in flight and not their bytes. We allowed 1,024, for the sake of small entries on long links, each of up to 1 MiB. So one acknowledgment made a leader read all
that the peer lacked, up to 40 MiB for each shard. The link took 16 MiB, in front of every live entry. The rest was dropped, and read again after the next acknowledgment.

| Option | Verdict |
|---|---|
| Fewer appends in flight, always | Not tried. A busy shard makes 125 entries a second, and a far peer would fall behind. |
| A fixed window for each shard that is behind | Not tried. Forty shards would still flood the link, or one hot shard would never catch up. |
| 8 MiB for each peer, shared by the shards that are behind, in 32 appends | Chosen ([catch_up.rs](../core/store/src/replica/catch_up.rs)). At 300 ms that is 27 MB/s, about a snapshot's rate. A peer does not catch up while one leader's writes exceed it. |

Raft is told of only part of [a recovering voter's](recovering-voters.md) acknowledgments, so we feared that a small window would stay full, and wrote code to free it. A story passed without that code, and it went: the slowest
voter is always credited in full.

Fifteen nodes on four cores, with 6,000 writes a second of 3 KB. Two regions are killed for 35 s, and later cut off for 27 s. Each column is one run.

| | Before | Before, beside a second cluster | After | After, beside a second cluster and a build |
|---|---|---|---|---|
| Plain reads refused after the restart | 16,253 | 40,700 | 185 | 8,735 |
| The last of them | **30.6 s** | **39.0 s** | 7.8 s | **38.6 s** |
| Plain reads shed during the cut and after it | 10,409 | 28,856 | 11,859 | 1,267 |
| The last of them, after the heal | 16.3 s | 18.0 s | 16.9 s | none |
| Stale after the heal | **5.9 s**¹ | 3.3 s | 2.9 s | 3.0 s |

¹ With a profiler attached to two leaders.

In the last column all but 110 of the refusals came once syncs took 2 s, in both clusters at the same moment, so the shared disk is the likely cause. The third shows that this is no cure for
having too little CPU: the live writes alone take most of those cores.

**What it cost elsewhere.** Nothing that we could see. f6ae198 and 5fd6bf8 took turns, twice each, at `RATE=560000 RUNS=1 TRIALS="region leader region" make measure-faults` on 30 cores. Loading ran at 75,800 and 67,200 links a second
before, and 77,300 and 68,000 after. With a region cut off, 99.88 to 100% of renders were on time before, and 99.98 to 100% after. With a leader killed it was 93 to 94% for both.
