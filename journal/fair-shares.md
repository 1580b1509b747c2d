# Fair shares for connections

**Problem.** One connection, within every documented limit, could spoil another's reads. Beside a client that kept 100 deep pages in flight, 56% of an ordinary
client's cache hits were refused. Beside one that read 200 objects of 1 MiB at a time, 77% were. One range of 62 MiB at a time made 76% of its misses late, and
100 pipelined merges into a large object made 43% late. There were two causes. Leaders serve misses in the order in which they come, and shedding
chose its victims by lot, whoever had caused the load.

**Options for the leaders.** These were reasoned, and only the last was built.

- *A fair queue in the leader.* The leader does not know connections, and by then a miss has already waited in the link behind the greedy client's bytes.
- *One window for each connection.* A stalled leader would fill it, and hold up the connection's misses at healthy leaders.
- *A window for each leader, in the follower, which the backlogged connections divide.* The long queue then forms where its owner is known.

The window is 4 MiB, or 1,024 small reads. A read is priced by its connection's recent answers, since its size is unknown until it is answered.

**Shedding follows the cause.** A wait now has a common part and a connection's own part, and the own part raises only that connection's bar
([overload.md](overload.md) has the bars). Below a bar, a hit is still served unless the thread is short of time.

**What each further neighbour taught us.** `make measure-neighbours` has twenty. The figures are the ordinary client's share on time, from single runs of 5 or 6 s on
a virtual machine of 8 cores whose host was shared.

| Neighbour | With the windows alone | What was wrong | The fix |
|---|---|---|---|
| 50 crawlers | 89% | Each connection had a share of a turn, so 50 shares made a turn of over 100 ms. | The connections also have one quota between them. |
| 500 connections that never read | 30% | Small commands made large replies, and large hits waited in the same queue as misses. | The quota counts replies and jobs, and large hits have their own queue. |
| 400 HTTP clients that ask for 30 MiB | 23%, and 2,196 MiB | A reply that was taken back left its buffer large, and the budget counted only the buffer's length. | Spare room is counted, and is freed first. |
| Ranges of 62 MiB on 10 connections | 54% | "The largest unfinished answer goes on" let all of them go on, because they were equally large. | One answer keeps the turn until it ends. |
| Endless merges into 1 MiB | 41% | The shard refused most of each entry, and the follower sent them all again on every tick. | That refusal slows its connection down. |
| Small writes on 20 connections | 80% | We believe that misses waited in the link behind the writes in flight. | A slow miss halves the writes in flight. |

[The benchmarks](../docs/benchmarks.md#overload-and-greedy-neighbours) have the present figures, and say which neighbours still do harm.

**Large answers come in pages**, and the leader keeps nothing between them. The other way was for the leader to hold the answer and send it slowly, which would have
kept its 64 MiB there. The price is a restart when the list changes. The simulator uses pages of 400 bytes, and at 40 bytes it showed a real weakness:
with a slow disk, a long answer ran out of time one page at a time. So pages now grow when the leader is slow.

**A wrong guess.** We first made the simulator's window tiny, and blamed that for six failed seeds. They failed with the real window too, because of the pages.

**What a hit costs.** callgrind counted 1,449 instructions for each hit of a `READ` of 20 objects before, and 1,450 after. For a lone `OBJ.GET` it counted 2,069 and 2,030.
Both are inside `Session::receive`, in the fuzzer's rig, built without LTO, so they differ from the figure in [source-selection-rule.md](source-selection-rule.md). The first version cost ten more,
until the check on a reply's size moved in among the other conditions of a hit.

**Not solved.** The shares are by connection. A client with thousands of connections gets thousands of shares, and only a share for each address or password would stop it.
A connection that has had small answers and then asks for a thousand large ones has them all in flight once. Merges into objects of under 16 KiB are refused only
past 8 MiB in one entry, so a flood of those can still make a leader's turns long.
