# The probes brought back the collapse of a cold start

It was found after [an earlier fix](outbox-numbers-used-again.md).

- **Symptom.** With 200 nodes and a limit on packets, 161 of 256 shards had a primary after 14 s (`scale/cold_start_collapses.py`). A leader had about 130 connections in place of 84, and about four times the traffic to other leaders.
- **Cause.** The pace counted probes, but the cost is a log entry for each destination. A leader with three primaries reached 200 destinations a second, and each further pass went through other replicas, over new connections.
- **Fix.** The leaders share 320 destinations a second, and a worker has at least 2.5. A probe for which a write waits is still sent at once. It changes its replica every six ticks, since a pass may now be long.
- **Test.** `after_a_cold_start_each_of_many_leaders_probes_few_shards_at_a_time_and_all_in_the_end`. In the script, all replicas are current after 2 to 3 s.
- **Cost.** A large cluster [finds a loss later](old-disk-serves-until-probe.md) if only a cursor shows it, and nothing is delivered there. With 255 shards a pass takes at least 8 s with 10 leaders and 64 s with 80, and a probe that finds no connection waits for the next pass.

**Review.** An independent reviewer read this pace, and the probes that begin again. Every destination is reached in each pass, also with a share of less than one. Stories showed that [an old answer counted for the new probes](old-probe-answer-counts.md),
that [a move ended them](promoted-learner-does-not-probe.md), and that [awaited probes were repeated on every tick](awaited-probes-not-paced.md). Each worker takes a whole leader's share, so the 320 destinations are multiplied by the number of workers.

**Review.** Another reviewer read the highest possible cursor against snapshots, recoveries, a former primary's deliveries and the finalising of format 10, and found no false loss. [A fifth voter did not probe](fifth-voter-does-not-probe.md).
The two executions of a fork that restarts have the same numbers, but not the same links: in the second, D has inverses that the source lacks. A comparison of the links could tell, so that case is open, and not impossible.
