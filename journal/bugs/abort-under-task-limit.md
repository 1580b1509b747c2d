# A server aborted under a limit on tasks

**Who found it.** [A trial of unusual environments](../further-forms.md).

**How it showed.** With a limit of 100 tasks on 32 cores, `liana serve` aborted as it started.

**The cause.** It sized its threads by the cores alone, and a thread that could not start was a panic. Each worker also started up to 64 more to open its shards.

**The fix.** A node first starts as many idle threads as it wants, counts those that it got, and lowers `--threads` to fit. With too few for one of each, it exits with an error that names the limits. The opening makes do with the threads that it can get.

**Not chosen.** Reading `pids.max` misses `ulimit -u`, and the limits of the groups above a container.

**The test.** `a_server_fits_its_threads_into_a_limit_on_tasks_or_says_that_it_cannot`.

**The cost.** The numbers of threads are kept by hand, with 20 to spare. Another process that uses up a shared limit later can still make a node's next thread fail.
