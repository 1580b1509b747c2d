# The core logic is state machines that do no I/O

## The problem

Liana's promises are about races, such as a fill that races with a change, or a vote that races with a restart. We could trust the promises only
if a simulator could run the real code through millions of orderings. Also, Liana's measure of speed, renders a second for each core, counts every
core of every server. So the code that connects the logic to sockets and disks had to cost little.

## The options

We compared these by reasoning, and did not measure them.

- **An async task for each connection and each shard, on tokio.** This is the usual choice. But a simulator would then need a substitute
  runtime, and each message would cross a channel and wake a task. Earlier measurements had shown that the network alone costs 6.4 µs for a render
  that is not batched, while a whole batched render costs 2.6 µs. So we needed a design in which batching happens by itself.
- **State machines that an event loop drives.** In each iteration, the loop gives a state machine any number of inputs, and then flushes its outputs
  once. Under load, more inputs arrive during each iteration, and one RocksDB write, one fsync and one `write` for each socket serve all of them.

We chose state machines, with an event loop on mio. tokio serves only HTTP and signals.

## Three consequences

- **The store reads its storage engine directly while it applies log entries,** through a trait. If those reads had been messages too, every write
  would have become a coroutine. Only the two slow operations, syncs and the disk reads for fills, leave the state machine as values for the event
  loop to carry out.
- **Log entries and applied rows go into one RocksDB batch, which is written without a sync.** Another thread then syncs the write-ahead log. A synced
  write from a second thread would have held up the event loop's thread, because RocksDB commits concurrent writers as a group.
- **A follower is split into three parts:** the cached state that reads look at (`View`), a session for each client connection, and one part that
  talks to the leaders and changes the cached state. A cache hit needs only a shared reference, `&View`. So all locks are outside the logic, in the code that
  runs the threads, and a follower with one thread hands nothing between threads.
