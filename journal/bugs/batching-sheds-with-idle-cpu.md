# A follower that took over a dead one's load shed renders while its thread slept

**Found by** [the benchmark of a killed follower](../../docs/benchmarks.md#a-killed-follower), which gave 92% to 94% on time, where older builds had kept 99% or more.

**How it showed.** The builds took turns on an idle machine of 32 cores. Each run was that trial cut to 26 s, of which the follower was down for 12, so its shares are lower than those of the whole trial.

| On time in the worst region, and the survivor's CPU while it was alone | d0bee657 | 6c20c262 | With the fix, on a second such machine |
|---|---|---|---|
| 454,000 renders/s | 100% twice; 82% | 81.0%, 83.1%; 67% | 92.8%, 94.7%, 97.3%; 91% to 95% |
| The same, with `--threads 4` | 100% | 97.3% | 99.86% |
| 340,000 renders/s | 100%; 64% | 96.0%; 61% | 99.98%; 67% |

**Cause.** Under a very heavy load a follower [holds its misses for up to 9 ms, and sleeps between iterations](../batching-by-load.md). The survivor has several times the misses, since half of its reads are new to it.
By reading, those delays keep its leader's window of 1,024 misses full, and count towards the wait by which it sheds. So it went on shedding with a third of its CPU unused.

**Fix.** Both delays [stop for 500 ms](../../server/node/src/follower/interrupt_moderation.rs) whenever a read is shed, or 64 wait for room in a window.

**Test.** `a_follower_that_falls_behind_delays_nothing_for_a_while` covers the switch. No test asserts a speed.

**What is left is lack of CPU.** At the higher rate the survivor's one thread is now full. A build that never delays gave 94.9% there, on a noisier host.

**Cost.** That build's follower used 61% of a core before the fault, against 47% to 49%. So it does while one greedy client keeps a queue.
