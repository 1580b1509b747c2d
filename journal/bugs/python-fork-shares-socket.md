# After a fork, the Python client gave one process another's reply

**How it showed.** A process used the client and forked, and several threads of the child made their first calls at once. About one fork in five raised an exception, and a few got another object's data. The asyncio client did not look for forks at all.

**Cause.** The blocking client marked itself as reset before it had replaced its connections, with no lock, so a second thread went on to use the parent's socket.

**Fix.** Both clients keep their connections in a `PerProcess`, which each process fills under a lock of its own. A child of the asyncio client may also run the loop that it inherited, which reads sockets unasked, so at a fork the child's copies of those sockets are replaced by unconnected ones.

**Test.** `clients/python/tests/test_forks.py`, and `testing/defects/tools/python_fork_shares_parents_socket.py`.

**Cost.** One dictionary lookup for each call.

**Review.** An independent reviewer forked, and forked again, while four threads used the client, and forked from inside a busy asyncio loop. No process got another's reply. 

**Review.** A second reviewer forked at each iteration of the loop while the asyncio client was connecting, and [put the parent's replies out of step](python-fork-while-connecting.md). That is now fixed.

**Found later.**

- [After a fork, a Python child hung on a session that its parent had been using](python-child-inherits-session-lock.md)
