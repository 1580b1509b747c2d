# A fork while the asyncio client was connecting put the parent's replies out of step

**How it showed.** A process forked while its client was opening a connection, and the child went on running the event loop. In a third of the forks at that moment, the parent's next read got another command's reply, and raised `TypeError` or `KeyError`.

**Cause.** A socket was [kept from children](python-fork-shares-socket.md) only once it was open. The child finished opening it too, and sent a second handshake, whose replies the parent took for those of its own commands.

**Fix.** A connection is given only to the process that asked for it, and is kept from children before anything is sent on it.

**Test.** `test_a_child_that_runs_the_loop_sends_nothing_on_a_connection_that_was_being_opened`, which forks at each iteration of the loop.

**Cost.** One more call for each read of the socket. A child that runs its parent's loop shares that loop's `epoll`, so the parent's connection may still time out, and is then opened again.

**Review.** Four of the test's six cases fail without the fix. The fix was otherwise only read.
