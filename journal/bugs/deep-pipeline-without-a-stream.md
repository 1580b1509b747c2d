# A deep pipeline of plain reads failed in rounds if no replica could answer

It was found after [an earlier fix](deep-pipeline-fails-in-rounds.md).

Reads without options still failed in rounds. In `deep_pipeline_without_a_stream.py`, a region that is cut off has lost its leader, and the slowest of 600,000 answers came 19.6 s after its command was sent. It now takes 0.5 s.
A deep pipeline's misses fail early once their shard is *stranded*: it is stuck, and either no replica may answer, or its reads are still held after 4.6 s with no current replica. The story is `a_deep_pipeline_of_misses_fails_with_time_to_spare_if_no_replica_can_be_reached`.
The held case has no test. Reads that are held while the follower catches up with a current replica still wait their full time.

**Cost.** Those misses are refused sooner than they were.
