# After a fork, a Python child hung on a session that its parent had been using

It was found after [an earlier fix](python-fork-shares-socket.md).

A child hung for ever if it wrote through a session in which a thread of its parent had been writing, because it inherited the session's lock. Each process now has its own (`test_a_child_writes_through_a_session_in_which_its_parent_was_writing`).

**Cost.** None.
