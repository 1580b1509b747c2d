# A bulk load waits in its socket for longer than five seconds

**It is open.**

- **How it shows.** In `bulk_load_waits_in_its_socket.py`, a client with no window of its own sends small writes faster than a healthy cluster saves them. All succeed, in order, but one was answered 13 s after it was sent.
  The contract makes no exception for that. Liana's own loaders keep a window, and are not affected.
- **Cause.** A session takes a bounded number of unanswered writes. The rest waits in both machines' socket buffers, where no deadline runs. Linux lets those grow to many megabytes, and 4 MB hold 200,000 small writes.
- **Failed attempt.** With the follower's receive buffer limited to 512 KiB, an answer still took 6 s, because the client's send buffer remains.
- **Why we do not shed.** Take two executions in which the follower gets the same bytes at the same times. In one, the client has a large send buffer, and its commands have waited there for six seconds. In the other it has a small one, and makes each command
  when there is room. To answer the first in time, the follower must refuse commands until the buffer is empty. It then also refuses the second, which it could have served in time, and so breaks `redis-cli --pipe`.
  The wait in the follower's own buffer could be bounded, but that alone does not keep the promise.

**Review.** The script still shows the bug. No follower can tell the two executions apart, but that shows a choice, and not that a fix is impossible.
The contract allows `OVERLOADED` when the load is more than the cluster can carry, and both clients send as fast as they are let. So a follower that shed in both executions would keep the contract, and one that sheds in neither breaks it.
The price would be refusals in every bulk load that keeps no window. That fix has not been tried. Nor do the executions cover the wait in the follower's own buffer, which it can see.
