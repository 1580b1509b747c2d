# An idle cluster shed the parts of a scan beyond the first 64

**Found by** two independent tests, of the promises and of the limits.

**How it showed.** Of 120 workers that each began one part of a scan, 56 got `OVERLOADED`. So did 176 of 240 parts in one pipeline.

**Cause.** A follower allowed 64 unanswered scans, because a page is large, and refused the rest. A scan counted even while it only waited for its shard's barrier.

**Fix.** [Only the scans that await or hold a page count](../../core/follower/src/reads/type_scans.rs), up to 48. The others wait, and connections take turns. A scan is refused only at its deadline, or if 16,384 are unanswered.
A command that has a page and finds no room answers with that page.

**Test.** The story `hundreds_of_scans_that_start_together_take_turns_and_none_is_refused`, `limits/idle_cluster_sheds_parallel_scans.py` and `limits/pipelined_scan_parts_are_shed.py`.

**Cost.** A waiting scan takes a few hundred bytes, and a copy of its connection's floors. A flood of scans now waits up to 4.6 s for its refusal, unless the follower is shedding other reads.
`SHARD.SCAN`, which only the tools send, is still refused beyond 64 pages. Other scans can no longer take all of those.
