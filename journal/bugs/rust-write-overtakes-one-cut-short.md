# In Rust, a session's write overtakes one that was cut short

**It is fixed** for a write that is answered within 6 s. The rest is open.

**Found by** a reading of the manual against the list of promises. The Rust client's README admitted it, although a session is promised to send its writes in order.

**How it showed.** `add_link` meets its deadline, or its future is dropped. `delete_link` in the same session is then acknowledged, and the add lands after it. The link stays.

**Cause.** The other clients keep a session's turn until the write's answer has come. In Rust the turn was only the borrow of the session, which ends with the future.

**Fix.** When a caller leaves a write that has been sent, a task goes on waiting for its answer, for the 6 s after which the client gives any attempt up. The session's next write, block or batch waits for those tasks, within its own deadline, and is otherwise `TimedOut` and never sent.

| Also considered | Why not |
|---|---|
| A task for every write | It would go on retrying for a caller who has left, and cost a task where nobody leaves. |
| Keeping the future in the session, for the next write to drive | An idle session would keep a failed connection open, with what the kernel has not yet delivered. |
| A lock that a session's clones share | Clones exist to write concurrently. |

**What is left.** A write whose answer is `UNKNOWN`, or never comes, may still take effect after the session's next. An independent test of the fix showed that with a relay that held the connection for 16 s. By reading, the other clients are alike.
To wait until its lease has run out would close that case, but would stop the session's writes for 45 s whenever a follower dies, and would not help after `UNKNOWN`. Only a retry with the write's key settles it, and a caller that has left has asked for none. So the manual tells the caller to make that retry.
A session that is parsed from the cookie knows of no such write either.

**Cost.** One more copy of each write that has a session. It was not timed.

**Tests.** `a_write_waits_for_one_of_its_session_that_was_cut_short`, and the two after it. All three fail without the wait. `a_write_that_is_held_for_longer_than_any_answer_takes_keeps_its_place` is an expected failure.
