# Logic in turns, with no I/O

**Problem.** The promises are about races: a fill against a change, a vote against a restart. They can be
trusted only if a simulator can run the real code through millions of orderings. And the number that we are
judged by counts every core, so the shell around that code must cost little.

**Options.** These were reasoned, not measured.

- *A task for each connection and shard, on tokio.* The usual choice, but a simulator then needs a substitute
  runtime, and each message crosses a channel and a wake-up. Earlier measurements had put the network alone at
  6.4 µs for an unbatched render, against 2.6 µs for a whole batched one, so batching had to be natural.
- *State machines that run in turns.* Any number of inputs, and then one flush. Under load a turn holds more,
  so one RocksDB write, one fsync and one `write` for each socket serve it all.

**Chosen:** turns, on mio. tokio serves only HTTP and signals.

Three consequences:

- The store reads its engine directly while it applies entries, through a trait. Making those reads messages
  too would have turned every write into a coroutine. Only the two slow things, syncs and fills, go out as values.
- Log entries and applied rows go into one RocksDB batch, unsynced, and another thread syncs the write-ahead
  log. A synced write from a second thread would have held up the turn thread, because RocksDB groups writers.
- A follower is split into a view, sessions and one hub. Hits need only `&View`, so the locks are all in the
  shell, and with one thread nothing is handed over.
