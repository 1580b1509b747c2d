# In Rust, a session's write overtakes one that was cut short

**It is fixed.**

**Found by** a reading of the manual against the list of promises. The Rust client's README admitted it, although a session is promised to send its writes in order.

**How it showed.** `add_link` meets its deadline, or its future is dropped. `delete_link` in the same session is then acknowledged, and the add lands after it. The link stays.

**Cause.** The other clients keep a session's turn until the write's answer has come. In Rust the turn was only the borrow of the session, which ends with the future.

**Fix.** When a caller leaves a write that has been sent, a task goes on waiting for its answer, for the 6 s after which the client gives any attempt up. The session's next write, block or batch waits for those tasks, within its own deadline, and is otherwise `TimedOut` and never sent.

| Also considered | Why not |
|---|---|
| A task for every write | It would go on retrying for a caller who has left, and cost a task where nobody leaves. |
| Keeping the future in the session, for the next write to drive | An idle session would keep a failed connection open, with what the kernel has not yet delivered. |
| A lock that a session's clones share | Clones exist to write concurrently. |

**What is left.** As in the other clients, a write whose answer is `UNKNOWN`, or never comes, may still take effect later. A session that is parsed from the cookie knows of no such write.

**Cost.** One more copy of each write that has a session. It was not timed.

**Tests.** `a_write_waits_for_one_of_its_session_that_was_cut_short`, and the two after it. All three fail without the wait.
