# When to shed

**Problem.** Replies are in order, so once misses queue for more than 100 ms every render on the connection is late,
hits too. Useful work then falls to nothing.

**Options.** These were reasoned.

- *Always keep the queue short.* A client that pipelines a hundred thousand cold reads would get errors from a
  healthy cluster.
- *Shed only at the memory limit.* The queue then stands at half a second, and nothing is on time.
- *Two states.* A queue that has been long for 1.5 s switches shedding on. It is then held to 20 ms of work, until
  nothing has been shed for a second.

**Chosen:** two states, for both of a follower's queues: misses waiting for leaders, and commands waiting in a socket.

The first 1.5 s of an overload are lost. And a follower cannot tell a render's third round from its first, so some of
what it serves is wasted when a later round is shed.
