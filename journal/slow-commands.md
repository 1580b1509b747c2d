# Finding out why a read is slow

## The problem

Four clients read deep offsets of a list of 600,000 links, at 280 ms each. `liana status` showed a p99 of 337 ms and called the cluster healthy. Nothing named the command or the client.
On the same cluster at rest, the console showed 550 to 600 ms of lag everywhere, even from a region to itself. So the one alarming figure was harmless, and the harmful one raised no alarm.

## Where a command is timed

A command is taken apart early: a `READ` becomes hits, and one job for each missed item, on any thread. Redis's slow log needs the whole command.

| Option | Verdict |
|---|---|
| Time every command, as Redis does | Not built. It reads the clock twice for each hit. |
| Let the partition log a slow job, and rebuild the command's words from the job | Not built. It costs nothing until a job is slow. But one `READ` would make many entries, none with the words that the client sent, and there would be no latency for a whole command. |
| **The session keeps the text of each command that leaves a pending reply** | Chosen. A hit only adds one to a counter. |

Each job notes when it moves from one queue to the next, from the time that its partition has already read. A command ends with its last answer, so that answer's job is the slowest, and only its trace is kept.
An entry holds the raw bytes, and is put into words only for `SLOWLOG GET`, because in an overload every miss is slow.

Redis's entry has six fields, and none for a cause. go-redis reads six and does not skip a seventh, so the explanation is an extra word of the command, where Redis puts "... (9 more arguments)".
Redis's threshold of 10 ms would have filled the log with healthy writes across regions, so reads and writes have a threshold each.

## What it costs

This machine has no performance counters, and its load varied fivefold. So we counted the follower thread's instructions in user space with Valgrind (`make measure-instructions`). Runs of one binary differ by about 1% for hits and 2% for misses.

| Instructions | Before | First attempt | After tuning | With the fix below |
|---|---|---|---|---|
| A hit of `OBJ.GET`, pipelined | 2,525 | 2,590 | 2,586 | 2,159 |
| A `READ` of ten hits, pipelined | 26,507 | 26,952 | 26,933 | 19,094 |
| The same, by itself | 32,644 | not measured | 33,162 | 25,754 |
| A miss of `OBJ.GET` | 9,697 | 10,805 | 10,528 | 10,385 |

Tuning replaced a `BTreeMap` of counters by an array, and did little. Most of the 2% that remained on a hit is not in the new code: the compiler stopped inlining `Zip::new` and a destructor.

Looking for that 2%, we found 25%. [The digits of a reply](hit-path.md) are meant to be written with plain stores. But `copy_from_slice` was not inlined, so each group of four digits made two calls, 266 times in one `READ`.
Assigning to an array fixed that. `liana bench hits --ids 5000 --threads 2`, on one core of a heavily loaded machine, went from 201,000, 220,000 and 198,000 renders for each second of CPU to 299,000, 304,000 and 263,000 in alternating runs.
That graph fits in the processor's caches. We have not run the feed benchmark, where a follower mostly waits for memory.

**A miss still costs the follower 7% more instructions than before,** for keeping the text and finding the command again. That is about 700 instructions, where the ten hits of a render now save 7,000.

With 4,096 shards, after a run of the feed benchmark, `/metrics` had 301 series in 24 kB on the follower and 199 in 18 kB on the leader, and took under 3 ms to fetch. No series has a shard for a label.
`CLIENT LIST` with 5,000 connections held its thread for up to 28 ms.

## When reads count as late

The status complains when over 1% of a follower's reads in three seconds take over 100 ms, so that it agrees with the p99 beside it. That rule alone would make a cluster unhealthy for ever
if its application sends `FRESH` across regions. So each late read is counted under the stage that took longest, and the waits that a client has asked for only get a note.

A paused or throttled follower used to report fast hits, because the wait was in the socket. A tick that is late now shows how long the thread was away, and that time is added to the commands of that iteration. It is an upper bound.
**Our first version saw nothing under `liana fault stall`.** After SIGCONT, `epoll_wait` fails with `EINTR`, so the late tick ran in an iteration with no input, and the input came in the next. The thread now polls again first.

## What lag means

The lag was the age of the watermark, which includes a commit and the wait for a heartbeat at each of two hops. It is a true upper bound, and says nothing while the cluster is healthy.

| Option | Verdict |
|---|---|
| Send heartbeats more often | Not built. [Idle shards](idle-shards.md) would cost more, only to improve a display. |
| Subtract the usual age | Not built. The usual age depends on the distances, and the result would be no measurement of anything. |
| Compare each copy's version with its primary's | Not built. The nodes' reports are up to half a second apart, and Prometheus would need a series for each shard. |
| **Measure the age of each change when it arrives** | Chosen. With no writes it is zero. |

A copy that hears nothing measures nothing, so once its watermark is a second old, the lag is that age, as before. The figure therefore jumps to one second when a region is cut off. It is never above the old figure, and equals it from one second up, so no alert changed.

## The dashboard

The test gives each of the dashboard's variables its values, as Grafana would, and runs every query against a Prometheus that scrapes six nodes. Each must return a number, with the labels that its legend uses.
Grafana itself was not available, so nobody has seen the panels drawn.
