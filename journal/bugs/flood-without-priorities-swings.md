# In a flood without priorities, few renders were on time

**Found by** a measurement of [shedding for each bottleneck](../bottlenecks.md), whose commit 6ec87403 had made it worse.

**How it showed.** Of 150,000 renders a second on a few connections, four in five of those that were served were late.

**Causes.** A trace of every step showed two.

- Such a threshold sheds whole connections, so the leader's wait swung between none and 200 ms. At each low the threshold fell, and let all of them in again. Its integral term did not rise at the highs, since everything was refused then, nor while the leader seemed to have room.
- A connection that was shed at the leader built a backlog of up to 400 ms at the thread, whose own threshold seldom saw two seconds of long waits. Before that commit, one threshold had followed both.

**Fix.** Thresholds for commands without a priority are [coarse](../../core/follower/src/overload/threshold.rs): they forget a long wait slowly, integrate at their highs too, and ignore room that has lasted under half a second.
A connection that is shed at a leader has its reads refused once they wait 10 ms for a thread that is full. Commands with a priority are treated as before.

Each figure is one run of `limits/flood_without_priorities_is_answered_late.py`, on a shared machine at a load of about 35. Only the first build had link-time optimization, and equal runs differ by half.

| Build | Thousands on time a second | Of those served |
|---|---|---|
| Before 6ec87403 | 19 | 81% |
| 6ec87403 | 10 | 22% |
| Integrating whether or not there is room | 9 | 28% |
| Integrating at the highs | 15 | 24% |
| Refusing hits by the leader's threshold | 3 | 14% |
| Giving a shed connection the quick thresholds of priorities | 8 | 27% |
| Coarse thresholds alone | 30, 14 | 64%, 43% |
| Refusing late reads alone | 10 | 71% |
| That, and forgetting slowly | 15, 15 | 44%, 60% |
| That, and ignoring short room | 24, 30 | 78%, 79% |
| **The fix** | **36, 27, 38** | **84%, 75%, 72%** |

**Tests.** `without_priorities_a_flood_is_not_let_in_again_between_two_long_waits` and `a_connection_that_is_shed_at_a_leader_gets_no_time_for_a_backlog_at_the_thread`.

**Cost.** Connections without priorities are shed for up to a second longer after a flood, by reading. One that floods a leader and the thread at once loses its hits up to two seconds sooner.

**What is left.** The script wants 80% of the served renders on time, and still fails in most runs.
