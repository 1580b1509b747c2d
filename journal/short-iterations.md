# Short iterations beside greedy clients

## The problem

With [fair shares](fair-shares.md) in place, 12 of the 19 greedy clients (*neighbours*) of `make measure-neighbours` still made an ordinary client late, and five got its
reads refused. We suspected the Python load generator first, so it now prints how late its own sends were. They were at most 18 ms late, so the late reads were due to the server.
A read that is sent late still counts as late.

## How we measured

The load generator prints the worst hit and the worst miss separately. A hit waits for one iteration of the follower's event loop, so the worst hit is about the
longest iteration. A miss waits for up to three iterations, for the leader, and for the bytes ahead of it on the peer connection. So an iteration must stay under about 30 ms.
We ran `perf` on both nodes beside each neighbour. All figures are from an idle virtual machine of 8 cores, without link-time optimization.

## The causes, and what we changed

Most long iterations were spent on page faults in newly allocated memory. On that machine a megabyte of memory that is already in use is copied in well under a millisecond, but iterations that wrote 4 MiB of new
memory took 30 ms. A limit in bytes therefore says little about time.

| Cause | Neighbours | Before: on time, and the worst wait | The change |
|---|---|---|---|
| A connection's share was counted in bytes. But 32 KiB of `LINK.GET`s, which each search a cached list, took 30 ms, and a paused session resumed with 2 MiB of commands at once. | `LINK.GET`s; ranges at large offsets | 99.7%, 119 ms; 98.5%, 152 ms | A connection runs in a time slice of 1 ms, unless it is *light*, which means that it sends under 2 KiB at a time and is served quickly. Its share of the iteration (its *quota*) is charged for the measured time. |
| One reply was made in one step. A range of 62 MiB was copied each time that its buffer doubled, and again to put its header in front. A `READ` of one object 30 times made 30 copies. | Ranges; HTTP clients | 97.8%, 168 ms; 83%, 702 ms | A large reply stays in the pieces in which it arrived until the socket takes it, with tickets too. Equal items of a command share one reply. |
| A peer connection was read 256 KiB in each iteration, so a miss behind 4 MiB of other answers waited for 16 iterations that each copied 4 MiB of large hits. | `READ`s of 400 objects; large hits | 82%, 610 ms; 96.6%, 179 ms | While its messages are few, a connection is read up to 2 MiB. An iteration copies 1 MiB of large hits. |
| Round robin moved a connection that had reached its limit of misses in flight to the back, behind thousands of crawlers. | A crawler that reconnects | 61%, 557 ms | Such a connection leaves the rotation until one of its reads ends. With a short queue it returns at the front, and may have 32 small reads in flight. |
| A new connection's first misses went one at a time for four round trips. That wait then marked it as backlogged, so it was shed for another connection's backlog. | Ranges on 10 connections; the first second of most others | 149 reads refused | One small answer raises its limit of misses in flight, and the wait for it is not counted as a backlog. |
| Reading and writing sockets had no limit across connections, and the kernel took up to 4 MiB for each client that did not read. | Connections that never read | 99.5%, 136 ms | The quota covers reading ahead and large sends. `TCP_NOTSENT_LOWAT` is 256 KiB. |
| When a connection's writes were being slowed (*throttled*), each tick released all 32,768 of them and held them again. An `OBJ.MERGE` allocated a string for each member of its object. | Merges | 98.0%, 140 ms | A tick releases only what the throttle will admit. A merge no longer copies the members' names. |
| After a slow miss, the follower sent fewer writes at a time, but did not limit their size. | Writes of 1 MiB | 99.8%, 105 ms | For a second after a slow miss, a shard has 256 KiB, or one write, in flight. |

[The benchmarks](../docs/benchmarks.md#overload-and-greedy-neighbours) have the present figures.

## Why a session measures its own time

The alternative was to assign a fixed cost to each kind of command, which cannot foresee a page fault. The session is given the clock as a function, so it stays free of I/O.
The simulator gives it no clock. A light connection is not timed, so an ordinary request reads no clock.

## What it costs

We compared the code before and after, without link-time optimization.

- The feed benchmark's cluster at 60,000 renders a second took 4.53, 4.43 and 4.33 cores before, and 4.32, 4.48 and 4.38 after, in alternating runs of `liana bench run`. We did not measure the highest rate.
- callgrind counted 1,774 instructions in the worker for each hit of pipelined `READ`s of 20 objects before, and 1,841 after. For a request of one `OBJ.GET` and one `ECHO` it counted 9,176 and 9,331.
  callgrind is so slow that time slices run out, so these 3.8% and 1.7% include yields that would not otherwise happen.
- CPU time was too noisy to decide. In 18 runs each, a pipelined hit took 158 to 300 ns before and 156 to 322 ns after, with medians of 181 and 227.

## What did not help

Ten connections that each pipeline thousands of ranges of 62 MiB still delay a few misses past 100 ms. That happens when 65,536 reads are queued at once, and again
4.6 s later, when they all expire and the next ones are taken. The worst miss was 146 ms. It was 96 to 146 ms after each of these steps:

- The pages of large answers that are in flight count against the limit on unfinished answers.
- Expired reads are failed 8,192 in an iteration, and queued reads are boxed.
- A peer connection is read up to 8 MiB in an iteration. This gave 103 and 117 ms, so we reverted it.

We believe that several iterations in a row are long because they queue or fail thousands of reads, and that the cache partition's part of this work should be charged to the quota too. We have not built that.

## A test with a hidden speed target

One process test sent 32 merges deep into an object of 1 MiB, and failed once on a busy machine. A throttled connection carries out about one such merge
in each tick, so the test took 1.6 s of the 2.8 s for which a write may wait. With the server on a ninth of a core, 20 merges got `OVERLOADED`, which is the right answer.
The test was meant to show that a merge reads its object once and not once for each level. A unit test now compares a merge 60 levels deep with a flat one, and the process test sends four merges.

## What we did not solve

A single command still cannot be interrupted. A `READ` of hundreds of different ranges of one cached list can make 64 MiB of replies at once, and a merge still holds its leader's worker while it
rewrites the object. A connection that sends under 2 KiB at a time and gets small replies is not timed, so hundreds of them can still fill an iteration with `LINK.GET`s.
