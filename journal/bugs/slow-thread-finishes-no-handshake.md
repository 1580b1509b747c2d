# A thread that ran once a second finished no handshake, and its follower served stale hits

**Status: fixed.**

**How it showed.** In `slow_network_thread_leaves_stale_hits.py`, a follower is cut off, and its network thread is then paused before each iteration. With pauses of 0.9 s or 1.2 s, all 30 answers were stale 8 s after the heal, and no connection had been made.

**Cause.** [Short stalls](starved-thread-leaves-stale-hits.md#the-second-fix) counted only after one of 1.5 s, which may break the connections. But a partition or a leader's restart breaks them too. Each new handshake then timed out, and the follower took that for a network partition.

**Fix.** Gaps of 0.4 s or more between the marks [are added up](../../core/follower/src/partition/stalls.rs) while less than 0.4 s lies between them. Once they span 1.5 s, the next one is a stall.
The rule looks at the gaps and not at a mark's age, so that a busy follower with a steady backlog still answers when it is cut off.

**Tests.** The story `a_follower_that_is_never_long_without_the_cpu_but_seldom_has_it_serves_no_stale_hit` failed without the fix.
`a_follower_that_often_lacks_the_cpu_still_answers_if_it_is_current_or_has_had_time_to_connect` and a unit test check that the rule goes no further. The script held with pauses from 0.5 s to 1.2 s.

**Cost.** A follower that is cut off refuses reads for as long as its network thread is that short of CPU.

**Review.** Nothing was found. Pauses just too short to count left no stale answer: 0.2 s and 0.35 s, and with TLS, whose handshake is longer, 0.3 s and 0.39 s.
Connected followers on two shared cores, with pauses of 0.45 s, 0.7 s and 1.2 s, refused none of 16,776 reads, and none was stale. With pauses of 1.2 s, the slowest took 6 s.
