# Serving a busy proxy's clients in batches

## The problem

The proxy took 86 µs for a render, where its system calls need 33. In a profile, the kernel had 55% to 60%, nearly all of it in the four sends and four receives. The proxy's own part was flat, but its largest entries were
first touches of memory: a task, its waker and its socket's registration (7% together), and the connection (6%). A client sends every 30 ms or so, and by then all of that has left the processor's caches.

## How we measured

Two proxies of different builds shared one load of 12,000 renders a second without writes, each with a core and 512 clients, and swapped places between runs. The builds had no link-time optimization.
The machine was shared and at times overloaded, so the old build cost 102 to 119 µs, and only the ratio within a run means anything. A further connection sent `PING` at random moments, to show how long a write would wait to be seen.

## The options

In each, a client's task lends its socket to the *sweep*, which asks for the memory of 32 clients at once, reads their sockets, and only then takes their commands. They differ in when it looks.

| The sweep looks | µs, against the old build's in the same run | With plans | Mean `PING`, ms |
|---|---|---|---|
| At once | 108 against 113 | 92 against 97 | 0.6 against 0.7 |
| Every millisecond | 106 against 119; 103 against 116 | | 1.4 against 1.2 |
| Only before the tick | 100 against 117; 106 against 113 | 80 against 97; 90 against 96 | 3.8 against 1.5 |

Nothing tells a write from a read until the socket has been read, so the last two make writes wait. We would not pay that, and decide for each connection: one that has made 64 reads and nothing else is looked at before the tick, and
any other at once. One write makes it of the second kind for good, so a connection waits at most once in its life. Forgetting a write after some seconds would have flattered the fleet's benchmark, in which each connection writes every four, and would have delayed most of its writes.

**So an application whose connections all write gains only the first row.**
