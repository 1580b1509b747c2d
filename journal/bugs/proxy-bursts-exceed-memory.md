# Bursts of small writes took a proxy over its bound on memory

**Who found it.** An independent test of the guards.

**How it showed.** With `--memory 128MiB`, whose bound is 384 MiB, 400 clients that kept sending small writes took the process to 466 and 424 MiB. Large writes and blocks stayed within it.

**The cause.** The queues of each connection and link were counted by their length, and have up to twice that capacity. A link's queue never shrank, and the errors of parked writes were not counted.

**The fix.** They count by their capacity, and shrink. The same load then peaked at 314 MiB.

**The test.** `a_queue_accounts_for_all_that_it_has_allocated`, and `proxy_bursts_of_small_writes.py`.

**The cost.** Connections are closed somewhat sooner.

**It came back.** At 6c20c262 the script failed in three of three runs, at about 420 MiB. Since [writes spread over several links](proxy-lost-shard-stalls-others.md), it has held in eight, at 273 to 328 MiB. The doubling of one link's large buffers is the likely cause, which we did not trace. Each link's table of unanswered writes had also gone uncounted, and now counts.
