# A proxy's connection stayed slow after a bulk load that one follower had missed

**Who found it.** An independent test of the clients. No release had it.

**How it showed.** Long after the heal, 300 pipelined pairs of a put and a get took 7.5 s on that connection, and 50 ms on a new one.

**The cause.** A read that was asked again left the count of unanswered parts twice. The count wrapped round, so the connection was full whenever a read waited.

**The fix.** Such a read is counted again.

**The test.** `a_connection_whose_reads_were_asked_again_still_pipelines_its_writes`.

**The cost.** None.
