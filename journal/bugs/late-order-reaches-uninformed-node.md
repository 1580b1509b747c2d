# A late recovery order reaches a node that has not heard of the other recovery

**Status: fixed in format 11**, where [siblings stop the shard](../two-branches.md#siblings).

**How it shows.** Two operators list a lost shard's copies, and choose different ones. The first recovery works, and acknowledges a write. The second order reaches a leader that was cut off meanwhile.
After the heal its history supersedes the first, and a `FRESH` read gets the value from before that write. The listing could not name that loss.

**Cause.** A node [declines a late order](late-recovery-order.md) only if it has heard of the later history, and the history with the later date wins.

**Failed attempt.** A node declined every order while it was not connected to all leaders. It then declined the late one, but no shard could be recovered while a leader was away, which is when a recovery is most needed. Two stories failed for that.

**Not tried.** An order could say which leaders had answered its listing, and be declined unless those are still connected. That changes the order's format, and leaves two orders that are obeyed at the same moment.
