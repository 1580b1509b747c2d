# One write before a pipeline of wide reads made a proxy fail them

**Who found it.** An independent test of the clients and connectors.

**How it showed.** With the follower 4 ms away and no fault, over a quarter of 400,000 cached items got `UNAVAILABLE`.

**The cause.** [The limit on parts that wait](proxy-paced-reads-time-out.md) did not count the reads that waited for the connection's write. So the proxy took 32 MiB of them, and their deadlines ran.

**The fix.** A read's parts count from the moment that it is taken.

**The test.** `no_more_wide_reads_are_taken_behind_a_write_than_can_be_sent_in_time`.

**The cost.** Commands behind 8,192 such ids stay in the socket until the write is answered, or for 1.5 s.
The first fix had no such limit, and an independent test showed that a write to a lost shard then got a later write to a healthy one shed. Behind a slower write, very many reads can still time out.
