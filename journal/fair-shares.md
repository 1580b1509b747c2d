# Fair shares for connections

## The problem

One connection could spoil another's reads, while staying within every documented limit. We measured an ordinary client beside several such greedy neighbours:

- Beside a client that kept 100 deep pages of a list in flight, 56% of its cache hits were refused.
- Beside a client that read 200 objects of 1 MiB at a time, 77% were refused.
- Beside a client that read one range of 62 MiB at a time, 76% of its misses were late.
- Beside 100 pipelined merges into a large object, 43% of its misses were late.

There were two causes. Leaders serve misses in the order in which they arrive. And shedding chose at random which commands to refuse, regardless of who had caused the load.

## Sharing the leaders

We reasoned about three options, and built only the last.

- *A fair queue in the leader.* The leader does not know about clients' connections. Besides, by the time a miss reaches the leader, it has already waited on the network behind the greedy client's bytes.
- *One window of misses in flight for each client connection.* A stalled leader would fill that window, and so delay the connection's misses to healthy leaders.
- *A window in the follower for each leader, which the backlogged connections divide among them.* The long queue then forms in the follower, which knows whose reads are in it.

The window is 4 MiB, or 1,024 small reads. A read's size is unknown until it is answered, so the follower estimates it from the connection's recent answers.

## Shedding the connection that causes the wait

A command's wait is now divided into a part that is common to all connections and a part that is its connection's own. The own part raises only that connection's priority threshold ([the entry on overload](overload.md) explains thresholds).
A hit below the threshold is still served, unless the thread is short of CPU time.

## What other kinds of neighbour showed

`make measure-neighbours` has twenty kinds of greedy neighbour. The figures are the ordinary client's share on time, from single runs of 5 or 6 s on a virtual machine of 8 cores whose host was shared.

| Neighbour | With the windows alone | What was wrong | The fix |
|---|---|---|---|
| 50 crawlers | 89% | Each connection had a quota for each iteration, so 50 quotas made an iteration of over 100 ms. | The connections also share one overall quota. |
| 500 connections that never read | 30% | Small commands produced large replies, and large hits waited in the same queue as misses. | The quota counts replies and jobs, and large hits have their own queue. |
| 400 HTTP clients that ask for 30 MiB | 23%, and 2,196 MiB | A reply that was withdrawn left its buffer large, and the budget counted only the buffer's length. | A buffer's spare capacity is counted, and is freed first. |
| Ranges of 62 MiB on 10 connections | 54% | The rule "the largest unfinished answer may continue" let all of them continue, because they were equally large. | One answer keeps the right to continue until it ends. |
| Endless merges into 1 MiB | 41% | The shard refused most of the merges in each log entry, and the follower sent them all again on every tick. | That refusal now slows its connection down. |
| Small writes on 20 connections | 80% | We believe that misses waited behind the writes, in the connection to the leader. | A slow miss halves the writes in flight. |

[The benchmarks](../docs/benchmarks.md#overload-and-greedy-neighbours) have the present figures, and say which neighbours still do harm.

## Large answers are sent in pages

The leader keeps nothing between the pages of an answer. The alternative was for the leader to hold the whole answer and send it slowly, which would have kept its 64 MiB in memory. The cost of pages is that the answer restarts if the list changes.
The simulator uses pages of 400 bytes. At 40 bytes it showed a real weakness: with a slow disk, a long answer needed so many slow pages that it ran out of time. So pages now grow when the leader is slow.

**We guessed wrong about those failures.** We had made the simulator's window tiny, and blamed that for six failed seeds. They failed with the real window too, because the pages were the cause.

## What it costs a hit

For each hit of a `READ` of 20 objects, callgrind counted 1,449 instructions before, and 1,450 after. For a single `OBJ.GET` it counted 2,069 and 2,030.
Both counts are inside `Session::receive`, in the fuzzer's harness, built without LTO, so they differ from the figure in [the entry on choosing a source](source-selection-rule.md). The first version cost ten more instructions, until we merged the check on a reply's size with the other conditions of a hit.

## What we did not solve

- The shares are for each connection. A client with thousands of connections gets thousands of shares, and only a share for each address or password would stop it.
- A connection that has had small answers, and then asks for a thousand large ones, gets them all in flight at once, one time.
- Merges into objects of under 16 KiB are refused only past 8 MiB in one log entry, so a flood of those can still make a leader's iterations long.
