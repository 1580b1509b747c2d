# Links between two flooded shards ended in `UNKNOWN`

**It is mostly fixed**, and [the rest](#what-is-left) is a known issue. An audit of the tests inferred it: dfe2c5e0 had raised the limit of a unit test from 1.4 to 2.4 s, and the only story of a flood had no links.

**How it showed.** A new story offers two shards 1,000 links a second between them, for 20 s, on disks that can read a half to a fifth of that. Up to 2,325 of 20,000 ended in `UNKNOWN`, with no fault.

**Cause.** There were three.

1. Writes went on entering a shard's queue until a sample was 1.4 s old, and then for as long as the window had room, however late the answers were.
2. Each follower sent two writes beyond its window on each tick. Those 40 a second each became a log entry with a read of its own, which kept a slow shard behind for ever.
3. A sample that was answered late could raise the window, but never lower it.

**Fix.** In [the window](../../core/follower/src/writes/shard_window.rs), writes wait while a sample is over 0.8 s late beyond its round trips, unless under 16 are in flight. Writes go beyond the window only twice a second, unless they pass. A late answer lowers the window.
The unit test has its limit of 1.4 s again.

Each row is one run of the story, and gives the links that were saved, and those that ended in `UNKNOWN`. The rows do not add up exactly, since the first aimed for 1.0 s and the last for 0.9 s.

| A read takes; followers | 150 ms; 1 | 200 ms; 1 | 100 ms; 3 | 130 ms; 3 |
|---|---|---|---|---|
| Before | 8,200; 49 | 4,228; 2,270 | 10,798; 932 | 5,203; 2,325 |
| Only a shorter aim, of 0.8 s | 8,628; 0 | 4,479; 149 | 9,695; 3 | 5,203; 2,325 |
| Only waiting for overdue samples | 9,820; 0 | 5,834; 2 | 9,525; 46 | 4,434; 2,532 |
| Only fewer writes beyond the window | 11,084; 0 | 7,553; 0 | 12,216; 0 | 8,443; 52 |
| Both of the last two | 16,365; 0 | 15,168; 0 | 15,879; 20 | 11,645; 0 |

More is saved because held writes leave together, and so share log entries.

**What failed.** The shorter aim alone gave 4,743 `UNKNOWN`s in the older story. Keeping the window through a change of primary, doubling it at most, and demanding 2.8 s of a write all gained nothing that stood out from the noise.
Waiting for overdue samples took the unit test's longest wait to 1.7 s, until late answers lowered the window. Sampling the last write of a burst made it worse.

**Tests.** `no_link_between_two_shards_that_cannot_keep_up_times_out`, and `a_flooded_shard_stays_busy_and_its_writes_wait_less_than_they_have_left`.

**Cost.** A follower with 16 or more writes in flight holds further ones back after 0.8 s, and no longer after 1.4 s. So a stall of the disk leaves fewer writes `UNKNOWN`, and refuses more.

## What is left

With three followers, some runs still leave 0.05% to 1% `UNKNOWN`. In the one that we traced, a shard answered nothing for 1.3 s while the other went on, which no window can foresee.
Only the primary knows its backlog, so the next thing to try is that it refuses writes which it cannot apply in time. The expected failure is `nor_does_one_if_several_followers_send_them`.
