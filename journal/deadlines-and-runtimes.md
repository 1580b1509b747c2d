# Deadlines, runtimes and dead connections in the clients

A page has 100 ms, and no call of the Python or TypeScript client took a deadline. So users would reach for their runtime's time limits. A review tried that, and found three faults:

| Trigger | Before | After |
|---|---|---|
| Five greenlets with limits of under 1 ms, beside twenty with none | All twenty hung in one run. In two others, 8% and 14% of their calls took over 100 ms. | None of 11,126 calls failed or took over 100 ms. |
| A second `asyncio.run` on one client | It hung. | It works. |
| The path forgets a frozen process's connections | The first read took 6.1 s, and the first write failed after 12 s. | See [below](#a-connection-that-died-while-idle). |

## One caller's interruption harms no other

The blocking client's callers took turns to poll the sockets, and any exception in one of them closed every connection.

| Option | Why not, or why |
|---|---|
| A thread or greenlet that owns the sockets | Each call wakes two threads. [That was our first design](hedging.md#python-and-typescript), and the slowest. |
| One runner for threads and greenlets, on whatever gevent has patched | Its locks and its selector depend on the order of imports, and a selector belongs to one hub. |
| **gevent's hub as an event loop, like asyncio's** | A greenlet is interrupted only where it waits, which is then never inside the client. It is chosen at each call, so the order of imports does not matter. With 32 greenlets it is also 2.4 times as fast. |

So a call is now a *job* in the pool of its event loop or hub, and its caller only waits for it. A session's writes take turns in the pool, and no longer on a lock. If two loops write through one session at once, their tokens are joined.

Native threads still take turns to poll. Task queues raise an exception in a thread at any instruction, so the lock works like a poisoned mutex: a flag is set while its holder is changing anything, and whoever finds it set makes the pool start afresh with the same jobs. The main thread keeps its helper, since a signal handler may also call the client.

What we had not foreseen:

- **The test for those exceptions hung in `Thread.start`.** CPython gives a new thread its creator's id until it runs, so the exception struck the thread that was to dial, before that had said that it had started. The client now starts it without waiting, and starts another if it has not begun within 50 ms.
- **An `SSLContext` from before gevent's patching no longer works.** The client makes its own anew, and refuses the user's at once.
- **A caller that always leaves early never sees a failure.** The socket timeout was the only thing that marked a follower, or a first seed, as dead. So the search for followers outlives a deadline, and a write that is cut short makes the client ping its follower.
- **A batch that was cut short ruined its session**, since its unmerged tokens were too long to use. The merge now gets 0.1 s more, at a follower that has just answered.

## A connection that died while idle

| Option | Why not, or why |
|---|---|
| TCP keepalive, or pings | A frozen process sends none, and their failure takes seconds to show. |
| Close every connection after some idle time | Each quiet client would pay a TLS handshake, whatever the limit was. |
| Send the write, and send it again on a new connection under its `ONCE` key | The first attempt's outcome stays unknown, so a plain `CONFLICT` would become `UnknownOutcome`. The proxy could not repeat a command without a key at all. |
| Race a new connection against any silent one | A follower stops reading a connection to slow its writes, and this would defeat that. |
| **After a second of idleness, a read goes ahead and a write waits for one reply. Silence for five ticks and two round trips replaces the connection.** | Nothing is in flight, so a wrong guess costs only a handshake. A write on a healthy idle connection pays one round trip within the region. |

We froze each client for 2 s, in front of four followers, and dropped its connections' packets with `nft`. These are the first read and the first write, in either order, over three runs of each order:

| Client | Read | Write |
|---|---|---|
| Python, blocking and asyncio | 28 to 33 ms | 30 to 37 ms |
| TypeScript | 28 to 34 ms | 32 to 40 ms |
| Rust | 31 to 34 ms | 35 to 38 ms |
| The proxy | At most 34 ms; 6.2 s before, in one run | At most 37 ms; 9.7 s before, with the Go client's retries |

A reset at the first use counts the same, or a client would back off through every follower in turn. The proxy also closes its other idle links, since a command has only four attempts.
In Rust, the pool's own pings at first ended the idleness, and hid a connection that died just after one. The scripted cases found that.

## Passing the deadline on

`TIMEOUT ms` is an option of each command, so a command without it pays one comparison, and only if it misses. A follower checks it before it begins or resumes a read's work, and while a write is in its queue.
We did not shorten a read's own deadline. Overload control and the choice between `OVERLOADED` and `UNAVAILABLE` both go by that, so hasty callers would have changed what others are told.

A client cannot ask beforehand whether the option is known, since an older proxy passes on a newer follower's `INFO`. So it tries, and an `ERR` that names the option costs one round trip a minute. We have not measured what the option saves under overload.

Our first version let a follower's refusal arrive just before the caller's own deadline, since followers count whole milliseconds. A client took that for a follower that was cut off. The test with hasty callers found it.

## What a call without a deadline costs

The old and the new client alternated in slices of 0.1 s or less against one standalone server, on a busy machine. A read has three objects, of which a few are far more popular than the rest. Each cell is one run's new rate over the old one.

| Callers | Reads | Writes |
|---|---|---|
| Python, the main thread | 102%, 97%, 101% | |
| Python, one other thread | 92%, 103%, 98% | |
| Python, 16 threads | 103%, 106%, 109% | 100%, 104%, 103% |
| asyncio, one task | 101%, **94%, 95%** | |
| asyncio, 32 tasks | **97%, 88%, 94%** | 130%, 119%, 121% |
| gevent, one greenlet | **97%, 97%, 93%** | |
| gevent, 32 greenlets | 238%, 242%, 240% | |
| TypeScript, one caller | 99%, 101%, 101% | |
| TypeScript, 32 callers | 94%, 96%, 101% | |
| Rust, one task | 93%, 104%, 111% | |
| Rust, 32 tasks | 95%, 101%, 108% | **101%, 92%, 87%** |
| Rust, 512 tasks | 103%, 97%, 98% | |

A job at first cost a read about 6 µs, or 12% with 32 tasks. Printing a command's words in one pass and giving the job slots won back about half. Fewer calls and lists in the read's plan then brought it to 215,000 instructions under Valgrind, against the old 216,000.
We had expected the time to follow, and for asyncio it has not quite. Its writes gained because each no longer has a task of its own.

Later work on the Python client's reads, for [the timeline](../docs/benchmarks.md#a-hydrated-timeline), closed that gap. Measured in the same way against d8c3579b's client, asyncio went from 95%, 95% and 98% to 101%, 97% and 101% with one task.
With 32 tasks it gave 103%, 104% and 103%, by the thread's CPU time. One greenlet gave 124% to 126%, but that harness had never shown gevent's loss.

In Rust, 512 tasks at first reached 94%, 94% and 95%, with every attempt nested in two more futures. The deadline and the check of an idle connection now have a boxed path of their own.
Rust's writes waited for a disk that others were using, and their rate varied fourfold between runs. An earlier three runs of the same code gave 99%, 99% and 93%, so we cannot rule out a small loss.
