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
