# The simulator took a cursor from before a recovery for evidence of a later loss

**Status: fixed**, in the simulator. The server was right.

Damage seed 460046168 broke `NoSilentLoss` at 13c6edfe: shard 1 had lost entry 65 and went on serving, "despite another shard's cursor".

1. The cursors of shards 0 and 2 had seen entries 196 and 178 of shard 1.
2. At 56 s, shard 1 was recovered from a damaged copy. Its new history began at a lower index than either.
3. At 69 s, all its voters went back to disks of that new history, and forked at its entry 65. That history had not yet delivered anything, so both cursors were as in step 1. Two followers restarted, and the third was cut off.
4. At 72 s, the fork delivered to shard 0. The model found that 196 is beyond 65, and demanded a refusal.

Promise 9 demands one only if something that survives shows the loss. These cursors were written before the lost entries, and the leaders reported the same positions at 59 s and at 70 s. They would have been the same had nothing been lost.
With the corrected model the run goes on, and the shard refuses once the third follower is back.

**Fix.** The model had the rule twice: for the cursors at the end of a trial, and for a cursor that a delivery meets. Only the first asked whether the position is of the present history. Both now use `has_cursor_seen_loss`.
A cursor of the present history is judged exactly as before.

**Test.** The seed is in `damage_seeds_that_once_failed_pass`.
