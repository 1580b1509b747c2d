# A connection was shed for a backlog that had ended before the overload began

**It is fixed.**

- **How it showed.** `endless_deep_pages_fail_none_of_a_neighbours_commands` failed on shared cores, in four runs of eight. A client that sent one command at a time got `OVERLOADED`, two seconds into another client's flood.
- **Cause.** A connection whose input had waited 60 ms behind its own commands counted as backlogged for the next 8 s. The test's ordinary client had just loaded its list with a pipeline, which waits that long on a busy machine.
  When the flood switched on the shedding of backlogged connections, both were shed.
- **Fix.** The 8 s are needed only because shedding takes a backlog away, so they [now apply](../../core/follower/src/overload/mod.rs) only to a backlog that is seen during shedding. Any other counts for 0.7 s.
- **Test.** `a_neighbour_is_not_shed_for_a_backlog_of_its_own_that_ended_before_the_flood`, which failed without the fix. The process test then passed 14 runs of 14 under the same load.
- **Cost.** None.

**Review.** An independent reviewer read the change, and found no fault.
