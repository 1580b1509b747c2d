# Limiting the bytes that are sent to a replica that is catching up

## The problem

When two regions came back after 35 s of heavy writes, the *healthy* regions refused reads. Where cores were few, they did so for over 30 s. Each event-loop iteration of the leaders took a second or two, so
followers got no answers when they asked how far the replicas had come, and their caches went stale.

## Two wrong guesses

For a long time we blamed a saturated machine, and [tuned the followers](serving-stale-data.md) to tolerate it. Next we suspected the followers' window of writes in flight, which never shrinks below 2,048.

## How we found the cause

The machine's loopback interface carried 820 MB/s after a network partition healed, against 215 MB/s during the partition, and a profile of the leaders showed them reading the Raft log.

Raft limits the number of appends in flight, and not their bytes. We allowed 1,024 appends, for the sake of small entries on connections with long round trips, and each append could hold up to 1 MiB. So one acknowledgment from a returning
peer made a primary read everything that the peer lacked, up to 40 MiB for each shard. The connection's queue accepted 16 MiB of that, which then stood in front of every new entry. The rest was dropped, and was read again after the next acknowledgment.

## The options

| Option | Verdict |
|---|---|
| Always allow fewer appends in flight | Not tried. A busy shard makes 125 entries a second, and a distant peer would fall behind. |
| Give each shard whose peer is behind a fixed window | Not tried. With a large window, forty shards would still flood the connection, and with a small one, a hot shard would never catch up. |
| Allow 8 MiB in flight to each peer, in 32 appends, shared by the shards for which that peer is behind | Chosen ([the code](../core/consensus/src/replication/flow_control.rs)). With a round trip of 300 ms that is 27 MB/s, about the rate of a snapshot at that time. A peer does not catch up while one leader's writes exceed that rate. |

Raft is told of only part of what [a recovering voter](recovering-voters.md) acknowledges. So we feared that a small window would stay full, and we wrote code to free it. A story passed without that code, so we deleted it. The fear was unfounded,
because the slowest voter's acknowledgments are always passed to Raft in full.

## Results

The trial runs fifteen nodes on four cores, with 6,000 writes a second of 3 KB each. Two regions are killed for 35 s, and are later partitioned from the rest for 27 s. Each column is one run. A *plain* read is one without options.

| | Before | Before, beside a second cluster | After | After, beside a second cluster and a build |
|---|---|---|---|---|
| Plain reads refused after the restart | 16,253 | 40,700 | 185 | 8,735 |
| Time from the restart to the last of them | **30.6 s** | **39.0 s** | 7.8 s | **38.6 s** |
| Plain reads shed during and after the partition | 10,409 | 28,856 | 11,859 | 1,267 |
| Time from the heal to the last of them | 16.3 s | 18.0 s | 16.9 s | none after the heal |
| How long reads stayed stale after the heal | **5.9 s**¹ | 3.3 s | 2.9 s | 3.0 s |

¹ With a profiler attached to two leaders.

In the last column, all but 110 of the refusals came after syncs had begun to take 2 s. That happened in both clusters at the same moment, so the disk that they shared is the likely cause. The third column shows that the change is no cure for
having too little CPU, since the new writes alone take most of those four cores.

## What it cost elsewhere

We saw no cost. We alternated f6ae198 (before) and 5fd6bf8 (after), twice each, with `RATE=560000 RUNS=1 TRIALS="region leader region" make measure-faults` on 30 cores.

| | Before | After |
|---|---|---|
| Links loaded a second | 75,800 and 67,200 | 77,300 and 68,000 |
| Renders on time, with a region partitioned | 99.88 to 100% | 99.98 to 100% |
| Renders on time, with a leader killed | 93 to 94% | 93 to 94% |
