# Three delays that break no promise

Each was suspected of being a bug.

## Two voters restart on disks of 50 ms

`testing/promises/run.py PROGRAM slow --episodes amnesia,amnesia,amnesia`, at 640513e4 with seed 489453, kept every promise that it checks. The cluster called itself healthy 5.3 to 7.9 s after the last voter was started.

| Step | Time |
|---|---|
| The leader opens its store, which is some fifty reads and syncs in a row | 2.7 to 3.4 s |
| From its first connection to another leader until it is ready: an election that needs every vote, and a first commit | 1.0 to 1.8 s |
| The voter that lost its disk is rebuilt, and primaries return home | the rest |

Promise 6 covers the loss of one node, and a restarted voter counts as lost until it has caught up. Here two are lost, so its five seconds have not begun. Most of the wait is [the opening](bugs/slow-opening.md), which is a matter of speed.

## A flood of merges makes another client's reads late

In [that benchmark](../docs/benchmarks.md#overload-and-greedy-neighbours) a read is late after 100 ms. The slowest took 135 ms, and none was refused. The contract allows five seconds, and
`endless_large_reads_writes_and_merges_fail_none_of_a_neighbours_commands` checks that no command fails. It remains [a limit of speed](short-iterations.md#what-we-did-not-solve).

## The slowest answers take 4.7 s, and `liana verify` allows five

A read times out after 4.6 s, which a tick of 50 ms notices. In the run above, on a shared machine, 351 of 30,619 commands took over 4.6 s, and the slowest took 4.661 s. So a follower or its client must stall for a third of a second, just as a read
times out, before an answer is late. Writes time out sooner.

The timeout cannot be much shorter. A region that is cut off may have to hold a read for 1.9 s until its replica is stale and for 2.4 s until it falls back, and must then still serve a miss (promise 7).
