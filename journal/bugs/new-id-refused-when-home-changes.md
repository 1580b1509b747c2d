# A waiting write with a new id is refused when its shard changes its home

**This is open.** Found by the simulator, in `--shrink` seed 270111034 at 86e5f9a7.

**How it shows.** A block with a new id waits for over a second behind its connection's earlier writes, while the shard that was chosen for it moves to another region. It gets `UNAVAILABLE` with no fault, with a `ONCE` key or without.

**Cause.** The shard is chosen when the write arrives. If its primary has left by the time of sending, [the queue](../../core/follower/src/writes/queue.rs) refuses the write, so that the id is not homed in the wrong region.

**No fix has been tried.** The write would have to choose again, and keep its place among the connection's writes. Nothing has changed, so a client may send it again.

**Expected failure.** `a_write_with_a_new_id_is_made_although_its_shard_changes_its_home_while_it_waits`.
