# A command that its caller had stopped polling held up the Rust client's other commands

**How it showed.** A task kept a command in a `select!` or a buffered stream, and awaited a write meanwhile. If the connection's [lease](proxy-delays-clients-write.md) was due, every write on it waited for 6 s, and the connection was then dropped.
If the command had been opening the connection, every other command on it waited for as long as that caller did, which could be for ever.

**Cause.** A future runs only while it is polled. Each command held the lease's shared lock until its reply, and the first caller opened the connection for all, with a timeout that only its own polling could fire.

**Fix.** Nothing that others wait for belongs to one caller. A connection is opened by a task of its own. A renewal is a shared future, which any waiting caller drives.
A command is checked against the lease and queued in one step, under a lock that is never held across an `await`.

**Tests.** `a_command_that_its_caller_has_stopped_polling_holds_up_no_write` and `a_caller_that_stops_polling_while_it_connects_holds_up_no_other`.
The `redis` crate must queue a command when it is first polled, which `nothing_follows_a_lease_before_its_reply_however_many_commands_wait` checks.

**Cost.** The queue of a connection for writes has no bound, so cancelled commands can gather in that of a stalled follower for 15 s. If all callers of a failed dial were cancelled, the next gets its error, and retries.

**Review.** Nothing was found. 64 tasks on four threads sent 19,000 commands, of which half were cancelled or never polled again, with blocks among them and clocks that jumped both ways. None hung, and nothing followed a renewal before its reply.
By reading, a stalled follower's queue stops growing once a renewal is due, and a caller that waits for 6 s drops the connection with its queue.
