# Real machines, of which only two could be had

The plan was 15 machines in five regions under partitions and power cuts, then the main job on 25, 100 and 250, with
four faults at the largest size. Five requests for more machines (30, 16, 6, 4 and 3 of them, ten minutes apart) were all
refused. So none of those runs was made, nor one of 1,000 nodes, and **how throughput grows with machines is not
measured**.

## Power cuts on two machines

The 15 processes of five regions ran on two machines, with no delay between regions, a graph of 118,000 links, 5,000
renders a second and `liana verify`. The second machine lost its power, which drops what was not synced. The verdicts
are in [docs/results](../docs/results).

| On the second machine | Faults | Acknowledged writes | Verdict |
|---|---|---|---|
| One leader | a partition; a power cut | 65,912 | No violation. Writes paused for 2.8 and 2.1 s. |
| One region | a power cut; a partition; a power cut and empty disks | 57,628 | Nothing lost or wrong. Writes paused for 2.2 and 3.0 s. See below. |
| Every leader | a power cut on a slowed disk; another at full speed | 38,871 | No violation. |
| Every leader, built to acknowledge before its sync | the same | 59,217 | **Not caught.** |
| Every leader, with `fdatasync` doing nothing for its last second | a power cut | 37,221 | Caught: 864 acknowledged writes lost, and 13 of 23 checks violated. |

The region's run did report 27 commands with no answer in 5 s. They had been sent to its followers during the partition,
which cut the recorder off from them too. That layout was a mistake, so the partition was run again with the leader alone.
It also means that promise 7 was not tested here.

The planted defect still syncs a moment later, and no write fell in that moment, or the sync in progress saved it. So these
power cuts can find a missing sync, but not a slightly late one. The simulator finds that.

## One machine was no substitute

The same shapes were tried with `liana dev`, on 32 cores that other work kept at a load average of 100 to 240. Each
region had one leader for four followers. For each such five there were 4,000 users and 2,000 routed renders a second,
and each tier's caches held a quarter of the data.

| Nodes | What happened |
|---|---|
| 25, twice | 36% and 100% on time in the worst region, for 72 and 164 µs of CPU a render. No wrong answer. |
| 100, four times | Loading took 25 s once and 188 s once, and twice had not finished after 130 and 150 s. No rate was measured. |
| 175, once | Loaded in 22 s. Then 99% of renders failed, while the servers used 1.6 cores in all and the generator ran up to 5 s late. No wrong answer. |

The generator's own delay suggests that the processes were starved of CPU. But that was not proved, and these runs do
not rule out a fault in the server at those sizes.

The load of 188 s had 574,589 retries for 542,854 writes. The loader's window grows by one for a success and shrinks by
one for a failure, so against a slow cluster it settles where half of its writes fail. That is not fixed.

Counts depend less on a busy machine than times do. In the run of 25 nodes that passed, at 10,000 renders and 200 writes
a second, followers hit 89% of reads and leaders 13% of their fills, and 9% of reads reached a store. Leaders sent
followers 670 bytes for each render, and regions sent each other 2.6 KB for each write, heartbeats included.

```sh
liana dev --dir D --leaders 1 --followers 4 --follower-memory 2400KiB --leader-memory 9600KiB --threads 1 &
liana bench load --users 4000
liana bench run --users 4000 --route --connections 1 --rate 10000 --warm-up 15 --json run.json
scripts/machines/figures.py run.json
```

For generators on several machines, `scripts/machines/offer.sh` steps them through the same rates together. It has been
tried only on one.
