# Every replica counts the majority

## The problem

In five regions a like took 675 ms, and a block with inverses over a second. A like went to its source's primary, to a majority and back, to the destination's primary, to its majority and back, and then home
by the way that it had come. The geography allows 312 ms at the median. We aimed at 400 ms for a like, 240 for an object, and 350 and 520 for blocks, with no more CPU or packets.
**We took about a third off each, and missed all four targets,** the first two narrowly. With several leaders in a region, it costs about 4% more CPU and 11% more packets.

## The design

1. **Announcements.** A voter tells the replicas what it has synced, and [each commits for itself](../core/consensus/src/replication/announcements.rs).
2. **Notices.** The primary tells the replica that forwarded a write where it lies in the log, and [that replica answers](../core/store/src/replica/writes/forwarded.rs).
3. **Couriers.** The source's replica in the destination's home region [delivers the outbox](../core/leader/src/outbox/couriers.rs), and reports to the primary.
4. **Watches.** The client's region [asks its own replica of the destination](../core/leader/src/outbox/watches.rs) when the row has arrived. Parts of blocks are watched in the same way.

The primary still owes every write an outcome, and still delivers if its courier does not. So steps 2 and 4 need no retries and never say `UNKNOWN`. Nothing that is stored has changed.

## What each step gains

Open-loop writes in the feed benchmark's mix, 3,000 a second, on five regions with one leader each and the disks in memory. The five variants ran at the same moment, four times.
Commit dd5fdf68 has the switches. The machine's load average was 130 to 190, so the latencies are those of the calmest round. In the worst, a like took 1,240 ms before and 780 after.

| Steps | Object, p50 in ms | Like, p50 and p99 | µs of CPU for a write on each replica | Packets a second from all leaders, mean |
|---|---|---|---|---|
| None | 426 | 777, 1,232 | 70.5, 88.0, 82.2, 67.3 | 1,551 |
| 1 | 419 | 778, 1,239 | 67.5, 88.6, 77.4, 66.4 | 1,473 |
| 1 and 2 | 295 | 787, 1,236 | 71.2, 88.1, 81.2, 63.6 | 1,444 |
| 1 to 3 | 300 | 652, 1,051 | 73.7, 87.6, 82.4, 62.9 | 1,419 |
| All | 299 | 503, 748 | 68.6, 89.2, 85.0, 62.7 | 1,463 |

Step 1 gains nothing for a writer by itself, and the others nothing without it. The CPU is the same within the noise, because the announcements replace the empty append that spread each commit, and its response.

With three leaders in each region, the watches cross between them, and at this rate each has a packet of its own. **That does cost something.** In three rounds, at load averages of 250 to 550:

| | Without | With all steps |
|---|---|---|
| Packets a second | 4,887, 3,665, 3,951 | 4,802, 4,529, 4,506 |
| µs of CPU for a write on each leader | 37.8, 31.3, 30.3 | 39.6, 32.2, 31.6 |

Packets within a region are not paced. A watch could wait for tens of milliseconds to share one, which we have not tried. We did not measure a large cluster.

`make measure-commits`, alternating with the commit before, at load averages of 65 to 150:

| p50 in ms | Before | After | Floor | Target |
|---|---|---|---|---|
| An object | 363, 364, 375 | 255, 246, 246 | 178 | 240 |
| A link with an inverse | 674, 644, 679 | 435, 445, 426 | 312 | 400 |
| Its p99 | 1,138, 1,142, 1,149 | 649, 638, 618 | 502 | 620 |
| A block over five regions | 651, 649, 662 | 428, 429, 422 | 305 | 350 |
| The same, with inverses | 1,046, 1,027, 1,048 | 625, 622, 603 | 470 | 520 |

With three leaders of two workers in each region, one run gave 242, 445, 439 and 631 ms. At a load average of 320, one leader gave 357, 640, 614 and 884.
The floor is the sum of the one-way delays. Most of the rest is probably [pacing](packet-pacing.md): a commit can wait for the append's packet, the voter's sync and the announcement's packet, up to 20 ms each,
and a block waits for the unluckiest of its shards.

## The options

| Question | Chosen | Not chosen, and not built unless it has a figure |
|---|---|---|
| Who is told of a sync? | Each replica hears only from its fastest majority: 8 messages in five regions, in place of 8. | Every voter tells every replica: 16 messages. A prototype took 397 ms for a like on a calmer machine, and it needed one leader with one worker in a region. |
| How does a replica recognize its follower's write? | A notice, which only that replica gets. | The origin in the log costs every replica bytes, and changes the stored format. A `ONCE` digest covers only keyed writes. |
| Who delivers? | The courier, by a rule that all can work out. | The client's region would make two whole trips to a primary, and deliver other regions' rows too. |
| How do results reach those who wait? | The sender reports to the primary, and a watch is best effort. | Results that every replica keeps for a few seconds would close the watch's race, but cost all of them memory for each delivery. |

## Safety

[The model](../testing/model-check) came first. Announcements are in the main model, with old disks, restarts, delays, proofs and two processes of one name. [A second model](../testing/model-check/src/announcements.rs) has
four terms, joint consensus, and two entries at one term and index. No state violates an invariant, and each of the four rules has a counterexample without it.

These needed care, and the model does not cover them:

- A secondary can now be ahead of its primary. So a cursor that is ahead of the primary's commit index no longer shows a loss, unless it is ahead of the whole log.
- A primary with undecided evidence of a loss sends no notices, and shares the evidence first, so that its courier declines.
- A local answer can overtake the primary's refusal of an earlier write to the same item. The follower then fails that write, where it would have sent it again.
- A relayed write expires unless its client waits at the sender, so its channel is the primary's until the row is trimmed.

## What went wrong

- We tied reports to the setting that turns couriers on. When a cluster changed from surviving a region to a node, the couriers' last outcomes went unreported, and two seeds in 500 left a write `UNKNOWN`.
- Two planted defects of bare moves went uncaught. A former primary now hears its successor's report before it is connected to the destination again. It then acknowledged wrongly, as planted, but its follower held the reply until
  the region's replica had caught up, and by then the former primary's own deliveries had nearly set the link right. The stories now also send the later writes to the successor, so that the link stays one-sided.
- With step 1 alone, `a_follower_that_missed_nothing_holds_no_reads_while_its_many_shards_have_no_primary` failed, and with all steps it passes. We did not trace that. By reading, a secondary that is ahead of
  its primary, and restarts just as a third region dies, makes the primary's followers hold reads until their replica has caught up. The window is half a round trip, and the reverse was always possible.
