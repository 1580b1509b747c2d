# A log that nobody reads

## The problem

Each thread wrote its own lines to standard error. With that pipe full, as when journald or a container runtime stalls, a follower froze at its next line, which was that a leader had stopped.
It saved 0 of 12 writes, and gave no reply in 7 s to a read of a cached object.

## The options

Only the first and the last were built.

| Option | Verdict |
|---|---|
| Write from the thread that logs (commit d155d02d) | The bug. |
| Make standard error non-blocking | The flag is shared with every process that has the pipe or the terminal, a partial write tears a line, and a file on a hung disk still blocks. |
| The `tracing-appender` crate | It has the queue, but flushes only when its guard is dropped. We also need that at a panic, and before the `ready` line. |
| **A bounded channel and one thread** | Chosen. A full queue drops the line, and counts it. |

## The other writes

The queue alone was not enough. A panic's message, the error with which a node ends, and a standalone server's `ready` line all bypassed the log. With a full pipe the first two would keep a failed node alive, where no supervisor restarts it,
and the third would stop the thread that serves HTTP. The first two now go through the queue, and wait half a second for it at most. The third has a thread of its own.

## The cost

A node that is killed loses the lines that are still queued, which is normally none.
