# Shedding for each bottleneck, and only while it is full

## The problem

At 1d5d46e6, a thread shed by one number: the length of its iteration, plus the mean wait of all misses. That number was also long when shedding could not help:
[on a host that steals time](bugs/stolen-time-sheds-renders.md), [with a slow disk](bugs/shedding-outlasts-hiccup.md), [beside one slow leader](bugs/slow-leader-sheds-for-all.md), and [beside costly queries](bugs/reads-of-cleared-list-stop-leader.md).

## The rule

A command is refused only for a queue that it would join, and that does not empty. The thread and each leader have the same thresholds as the thread alone had.

| Option | Verdict |
|---|---|
| Time iterations by the thread's CPU time | Not built. It says nothing of a leader, and a kernel without paravirtual accounting charges stolen time to the thread. A thread that really lacks time would also be held to 18 ms of CPU, which may be 100 ms by the wall. |
| CoDel's least wait of an interval, in place of the longest | Not built. The threshold reacts in about 50 ms, so by our estimate a signal that lags by 100 ms would make it oscillate. |
| A base that is the least wait of the last seconds | Not built. Under shedding the least wait is the target, so the base would climb, unless all followers probed together. |
| **Count the steps in which the bottleneck caught up** | A stop is one step, however long. It needs no other clock, and serves for both tiers. |

Room decides only whether a threshold starts, and whether its integral term rises. The proportional term always follows the wait, since a bottleneck that has been relieved too far has room for a moment.

## Twice the highest rate

The first build with these rules kept only 39% to 106% of 60,000 renders a second on time in a flood of twice that, and a trace showed why. Three of its causes were older:

- **Any own wait, even of a millisecond, excused 80 ms of every common wait.** So a leader's misses could take 100 ms, and no threshold rose. Now only a backlog at that leader excuses so much.
- **A connection's threshold fell as soon as its own wait was gone**, which left the leader's window full. Once it is on, it follows the common wait too.
- **The last admitted read's wait counted for as long again**, although the queue was empty, and everything was refused meanwhile. An empty queue now counts as no wait.

We did not measure the three apart. The builds then alternated, with `SERVER_CORES=1 USERS=12000 GENERATORS=2 RATE=54000 make measure-overload`, which puts three nodes on one core. Neither had link-time optimization or a profile.
**The machine was shared, at a load of 30 to 55 on 32 cores, and equal runs differ by half.** The rate is what the old build passed in one search, in which 75,000 failed. The new build's was not searched for.

| | Before | After |
|---|---|---|
| On time, of 108,000 renders a second for 15 s, against the highest rate | 136%, 87%, 99%, 88% | 144%, 149%, 88%, 146% |
| Seconds until 99.9% were on time again | 1, 1, 1, 2 | 0, 1, 1, 1 |
| Thousands on time, of 160,000 a second for 8 s | 51, 51, 36, 37 | 69, 61, 97, 72 |
| Thousands a second that were answered late in that flood, after its first second | Under 1 | **1 to 21** |
| The servers' µs for a render, at 42,000 a second | 22.8, 21.6 | 20.1, 20.8 |

Part of the gain is probably not from better control. While only the leader is full, a render of low priority that has no miss is now served, and such renders are the cheapest.
More renders are late, probably since a render can wait 18 ms for the thread and as long for the leader.

At a load of about 90, four floods of 120,000 a second kept 43,000 to 68,000 on time, and two of the old build 45,000. No run had more than one region, or real machines.
Shedding still suspends the batching of packets, and we did not try it without that.

With caches that held the whole graph, one flood of 240,000 a second kept 73,000 on time, against 77,000 before.

### Without priorities

At 6ec87403, stock clients kept 4,000 renders a second on time in a flood of 150,000, against 7,000 to 11,000 before. [That is mended](bugs/flood-without-priorities-swings.md), but **they still miss the target**: about 35,000 a second are on time, and a sixth to a quarter of those that are served are late.
