# Real machines, which could not be had

The plan was 15 machines in five regions under partitions and power cuts, then the main job on 25, 100 and 250, with
four faults at the largest size. Four requests for machines (30, 16, 6 and 4 of them, ten minutes apart) were all
refused. So none of those runs was made, nor one of 1,000 nodes, and **how throughput grows with machines is not
measured**.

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
