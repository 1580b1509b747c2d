# The Rust client could credit a new connection's answer to the old one

**Who found it.** A reading of the client, during [another fix](client-goes-back-on-hot-or-forgotten-item.md). It has not shown on real processes.

**How it would show.** A read goes back. The table of versions accepts an older answer from the connection that gave the newer one, and a follower that has restarted may be behind.

**The cause.** An attempt read the connection's number, and then took the connection. Another thread could replace it in between.

**The fix.** If the number has changed by the time of the answer, the answer gets a number of its own.

**The test.** `an_answer_from_a_new_connection_does_not_get_the_number_of_the_old_one` holds the lock at that point. It fails with the fix reverted.

**The cost.** An answer that the old connection gave just before it broke may be discarded, and asked for again.
