# Misses whose source had just been cut off were told that it was too busy

**Status: fixed.**

**How it showed.** At 640513e4, seed 100005936 broke promise 7. A region had no replica of its own that could answer, so a refusal was right, but it was `OVERLOADED` and not `UNAVAILABLE`.

**Cause.** A source counts as silent after 1.5 s, and its connection times out after 2 s. [A deep pipeline](deep-pipeline-fails-in-rounds.md) that gave up in between still had a stream, so the leader was blamed.

**Fix.** A miss that gives up early [blames the leader](../../core/follower/src/reads/request.rs) only if its heartbeats still arrive, however late.

**Test.** The story `many_misses_whose_source_has_just_been_cut_off_are_not_told_of_a_load` fails without the fix. The seed passes.

**Cost.** None.

**Review.** Nothing was found, by reading and in `wide`, seed 720532. The change decides only when and how a read fails, so it cannot make an answer stale.
