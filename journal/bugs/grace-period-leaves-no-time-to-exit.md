# A node took more than five seconds to exit after SIGTERM

**Status: fixed.**

**How it showed.** In [the check of the promises](../../testing/promises/PROMISES.md), leaders took 5.7 s to exit in `wide`, seed 937099, and in `copies`, seed 996467. The first had a lossy network and a cut, and both had a busy machine.
In `node_that_cannot_finish_exits_late.py`, a follower whose client reads no replies took 5.04 s every time.

**Cause.** A node waited the whole five seconds for work that it could not finish, and only then began to stop its threads and close its store.

**Fix.** [A node waits](../../server/node/src/lifecycle.rs) 4.8 s for its clients, by when a follower has answered every command that it had read, and 4.2 s for its leader.

**Test.** The unit test `a_node_that_cannot_finish_its_work_leaves_itself_time_to_exit_within_five_seconds` fails with the old period. The script holds. No script makes a leader use up its period.

**Cost.** A leader that would have finished between 4.2 and 5 s now leaves those writes `UNKNOWN`, and those shards to an election. A node whose disk stalls while it exits [is ended at a deadline](stuck-leader-ignores-sigterm.md).

**Review.** Nothing was found. A follower that was cut off got 36 writes, `FRESH` reads and blocking reads of the feed 30 ms before SIGTERM. It answered all of them, and exited after 4.63 s.
A leader that was cut off with writes in progress exited after 2.82 s, so the end of a leader's period is still untried.
