# A bulk load waited in its socket for longer than five seconds

**It is fixed,** for a client whose send buffer holds at most 4 MiB, as by default. A review of [an earlier fix](deep-pipeline-of-writes-answered-late.md) found it.

- **How it shows.** In `bulk_load_waits_in_its_socket.py`, a client with no window of its own sends small writes faster than a healthy cluster saves them. All succeed, in order, but one was answered 13 s after it was sent.
  The contract makes no exception for that. Liana's own loaders keep a window, and are not affected.
- **Cause.** A session takes a bounded number of unanswered writes. The rest waits in both machines' socket buffers, where no deadline runs. Linux lets those grow to many megabytes, and 4 MB hold 200,000 small writes.
- **Failed attempt.** With the follower's receive buffer limited to 512 KiB, an answer still took 6 s, because the client's send buffer remains.
- **Fix.** Deadlines now run from [the earliest time at which a command can have been sent](../../core/protocol/src/send_times.rs). The follower measures what waits in its own socket. While that is full, and the client has 4 MiB more waiting or has not been read for a second, it assumes another 4 MiB at the client.
  A write that may have waited for 2.5 s is shed, and reads time out by the same dates. That replaces [the rule that shed everything for 0.8 s](deep-pipeline-of-writes-answered-late.md).
  The follower also limits a client's receive buffer, which holds it to about 256 KiB in each round trip.
- **Another failed attempt.** Whenever a client was slow to read, its commands' time began again. A burst of refusals made it slow for a moment, and answers still took 6 s. Now only the length of that pause is left out.
- **A third.** A socket that was full for a moment counted as holding its sender back for 0.1 s. So a client that sent a large write more often than that seemed ever further behind.
  Rereading the code found that. Through a proxy, 57 of 90 such writes of 100 KB were refused, and `bursts_that_are_read_at_once_hold_no_sender_back` failed. The socket must now be full for most of the time.
- **A fourth.** Any full socket was taken to hide 4 MiB. An independent test of writes showed that a proxy then refused two thirds of a load with a window of 10,000. The test is `a_modest_backlog_is_dated_only_by_what_is_measured`.
- **Tests.** The process test `an_import_without_a_window_gets_every_answer_within_five_seconds`, which failed without the fix, and the unit tests of `send_times`.
- **Cost.** **A load that keeps no window, such as `redis-cli --pipe`, now gets `OVERLOADED` unless its backlog, of about 12 MB, is saved in 2.5 s.** On three busy cores, 80% of the script's two million writes were refused, on a standalone server too. The slowest answer took 3.0 to 4.5 s, and once 5.3 s on a very busy machine.
  A follower gets the same bytes at the same times from a client with a small send buffer, so it sheds that one too, although it could have served it in time.

## Through a proxy

An import with no window, or 400,000 `FRESH` reads between regions 500 ms apart, waited in the proxy's socket. The slowest read took 74 s, where a follower took 4.7 s.

- **A failed attempt.** We dated the input by the socket alone. That cannot tell a flood from a modest window, and independent tests showed it refusing a window of 10,000, awaited batches of 500, and a write behind reads that waited for a dead shard.
- **Fix.** Once a paused connection has 64 KiB of input, the proxy [reads up to 8 MiB ahead](../../tools/proxy/src/connection/backlog.rs), and so can apply the follower's rule unchanged. It sheds a write after 2.5 s in that backlog, and a read after 3.5 s. Time in which the client does not read is left out.
  [Pacing](proxy-paced-reads-time-out.md) alone would make a deep pipeline of cached reads that late, so such a pipeline moves to its private link after 250 ms, if its answers are small. At first large ones moved too, and an independent test showed ten readers of 20 KB objects being closed for their memory.
- **Tests.** `an_import_through_a_proxy_gets_every_answer_within_five_seconds` and `a_deep_pipeline_of_slow_reads_through_a_proxy_is_answered_within_five_seconds`, which were expected failures, and `a_deep_pipeline_is_not_refused_for_its_clients_own_pause_and_ends_at_quit`. The scripts that had shown the failed attempt held.
- **Cost.** A load without a window now gets `OVERLOADED` through a proxy too. Reads on a private link are neither routed nor hedged.
- **What is not dated.** Under 64 KiB of input still counts from when it is taken, so that a short pipeline behind a stuck command is served. A proxy that has used half of its `--memory` reads no further ahead. Either can still answer late.
- **A regression.** One cut-off follower then [failed deep pipelines of reads](proxy-cut-follower-fails-pipeline.md).

## With a larger buffer

**This is open.** In `known/large_send_buffer_delays_answers.py`, 40 MB of writes fit into the client's socket while two of three leaders hang. The last is answered after 5.5 s, against 4.5 s for 4 MB.
A follower cannot see how long a command has waited in such a buffer, or in a TCP proxy. The flood of very many busy connections was not staged.
