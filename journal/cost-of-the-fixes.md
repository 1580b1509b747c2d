# What the fixes to a2adec98 cost in speed

By medians, [the latest measurement](#the-fourth-measurement), of f0f05efa, gives 5% fewer renders for each core at the feed benchmark's highest rate, which is within the noise. A standalone server's single write takes 37% longer, and its pipelined writes are 17% fewer a second. Loading is 11% slower.
For the first two of those, d9dbce82 gave 10% and 29%, 080d0f8e gave 9% and 40%, and af25e512 gave 4% and 45%. Each measurement has only three runs of each commit, so the sizes are rough. We kept the fixes, and have not profiled them.

## Conditions

*Before* is a2adec98, and *after* is d9dbce82. Both were release builds with thin link-time optimization, and each used its own load generator and a new cluster in its own newest format.
They ran alternately, three times each and beginning with *before*, with no run discarded. The virtual machine had 32 AMD EPYC cores and ext4 on a virtual disk. It ran nothing else, but its host had other tenants.

Each run was these commands, in Bash at the root of a checkout. The search is that of `make bench`, with the shorter settings of [the benchmarks](../docs/benchmarks.md#the-feed-benchmark): five regions, 15 nodes and a graph of 438 MiB.

```sh
cargo build --release --workspace --locked --bin liana    # once
port=15000
. scripts/lib/server.sh; . benchmarks/lib/graph.sh; . benchmarks/lib/cluster.sh
start_and_load
$liana bench peak "${load[@]}" --threads $threads --budget 66 --warm-up 14 --seconds 5
$liana bench run "${load[@]}" --threads $threads --rate 200000 --warm-up 3 --seconds 8
delete_cluster; sync

start_server serve --data $scratch/one --port 7400
redis-benchmark -p 7400 --csv -c 1 -n 5000 OBJ.ADD post hello
redis-benchmark -p 7400 --csv -c 1 -P 100 -n 200000 OBJ.ADD post hello
stop_server
```

## Results

The runs are in the order in which they were made. With three runs, the median is in bold and the other two are the ends of the range.

| | Before | After | Ratio of medians | Ranges overlap |
|---|---|---|---|---|
| Five regions: renders/s/core at the highest rate | 41,094, **37,871**, 35,616 | 36,338, **33,992**, 31,390 | 0.90 | yes |
| The highest rate, renders/s | 495,125, **498,362**, 511,930 | 478,830, **445,652**, 349,557 | 0.89 | no |
| Servers' CPU for a render at 200,000 renders/s, µs | 42.7, 44.2, **43.4** | 42.8, **46.3**, 47.0 | 1.07 | yes |
| Loading, links/s | 72,646, 75,526, **72,999** | 69,921, 67,283, **67,328** | 0.92 | no |
| Standalone: one client's write, p50, ms | **0.551**, 0.607, 0.519 | 0.639, **0.711**, 0.775 | 1.29 | no |
| The same, p99, ms | **0.895**, 0.943, 0.783 | 1.023, **1.151**, 1.223 | 1.29 | no |
| The same, writes/s | **1,735**, 1,597, 1,853 | 1,487, **1,341**, 1,239 | 0.77 | no |
| One client with pipelines of 100, writes/s | 41,365, 37,672, **40,634** | 39,518, **36,140**, 29,176 | 0.89 | yes |
| Noise: seconds that the cores waited for the host's, summed over a run of about 115 s | 2.2, **2.8**, 5.9 | 2.3, **20.1**, 37.0 | | |

At the highest rate and at the fixed rate, every run was 100.000% on time and gave no wrong answer. A write in five regions took 408 to 420 ms at the median with either commit.

## How far to trust them

- **Only the first pair of runs was equally quiet.** In it, the fixes gave 12% fewer renders for each core, a highest rate 3% lower, and the same CPU for a render at the fixed rate. Loading and pipelined writes were 4% slower, and a single write took 16% longer.
- Every pair favours *before* in every measure of speed, so some cost is likely. Three runs cannot settle its size.
- A single write is expected to be slower, because [a sole voter now syncs twice for each commit](bugs/last-second-lost-silently.md). We did not measure that fix apart from the others.
  This disk syncs quickly. On a disk whose syncs dominate a write, expect about twice the latency.
- The graph four times the memory, and the runs with stalls, were not repeated.

## The second measurement

We repeated the measurement with 080d0f8e as *after*, and a2adec98 again as *before*. The commands, the order and the kind of machine were the same, and no run was discarded.

| | Before | After | Ratio of medians | Ranges overlap |
|---|---|---|---|---|
| Five regions: renders/s/core at the highest rate | **39,169**, 38,299, 41,407 | 35,137, **35,609**, 38,189 | 0.91 | no |
| The highest rate, renders/s | 518,458, 484,122, **509,693** | 466,396, 493,299, **489,937** | 0.96 | yes |
| Servers' CPU for a render at 200,000 renders/s, µs | 43.6, 47.0, **45.1** | 42.2, 43.3, **42.4** | 0.94 | no |
| Loading, links/s | 78,979, 75,391, **77,540** | 71,877, 68,832, **70,132** | 0.90 | no |
| Standalone: one client's write, p50, ms | 0.511, 0.543, **0.519** | **0.727**, 0.679, 0.735 | 1.40 | no |
| The same, p99, ms | 0.871, **0.847**, 0.823 | 1.143, 1.063, **1.079** | 1.27 | no |
| The same, writes/s | 1,850, 1,772, **1,848** | 1,322, 1,412, **1,323** | 0.72 | no |
| One client with pipelines of 100, writes/s | **39,714**, 39,024, 42,517 | **34,831**, 35,100, 34,008 | 0.88 | no |
| Noise: seconds that the cores waited for the host's, summed over a run of about 115 s | 3.9, **1.6**, 1.0 | 10.5, **2.3**, 1.4 | | |

At the highest rate and at the fixed rate, every run was 100.000% on time and gave no wrong answer. A write in five regions took 403 to 418 ms at the median with either commit.

- The machine was quieter, though in each pair the run with the fixes waited longer for the host, above all in the first. The two quiet pairs gave 7% and 8% fewer renders for each core, and a single write took 25% and 42% longer. So noise is unlikely to explain the cost.
- The ranges of renders for each core only just miss each other, and the change in the highest rate is within the noise.
- The CPU for a render at the fixed rate was 6% lower here and 7% higher in the first measurement, so we claim no change in it.
- The two measurements differ in both commit and noise, so they do not show whether the changes after d9dbce82 cost anything.

## The third measurement

We repeated it once more, with af25e512 as *after*. The commands, the order, *before* and the kind of machine were the same, and no run was discarded.

| | Before | After | Ratio of medians | Ranges overlap |
|---|---|---|---|---|
| Five regions: renders/s/core at the highest rate | 32,437, 35,790, **34,255** | **32,757**, 31,862, 33,679 | 0.96 | yes |
| The highest rate, renders/s | **429,760**, 480,550, 385,957 | **428,242**, 426,146, 429,305 | 1.00 | yes |
| Servers' CPU for a render at 200,000 renders/s, µs | **42.5**, 46.7, 42.0 | 46.3, **46.0**, 44.4 | 1.08 | yes |
| Loading, links/s | **70,993**, 72,307, 68,555 | 66,020, **64,851**, 64,193 | 0.91 | no |
| Standalone: one client's write, p50, ms | 0.567, 0.511, **0.535** | **0.775**, 0.791, 0.743 | 1.45 | no |
| The same, p99, ms | 0.959, 0.879, **0.895** | 1.239, **1.223**, 1.167 | 1.37 | no |
| The same, writes/s | 1,664, 1,850, **1,795** | **1,231**, 1,222, 1,288 | 0.69 | no |
| One client with pipelines of 100, writes/s | 39,801, 38,692, **39,494** | **31,626**, 28,293, 32,336 | 0.80 | no |
| Noise: seconds that the cores waited for the host's, summed over a run of about 115 s | 4.0, **5.8**, 13.7 | **4.5**, 23.4, 1.2 | | |

At the highest rate and at the fixed rate, every run was 100.000% on time and gave no wrong answer. A write in five regions took 404 to 426 ms at the median with either commit.

- All three ranges for renders overlap. The same a2adec98 gave 13% fewer renders for each core than in the second measurement, so the change from 9% to 4% is no evidence of a gain.
- Loading and a standalone server's writes were slower in every pair, including the last, in which the run with the fixes was the quieter.
- Pipelined writes lost 20%, against 11% and 12% before. The changes after 080d0f8e may have cost that, but the two commits were not compared with each other.

## The fourth measurement

We repeated it with f0f05efa as *after*. The commands, the order, *before* and the kind of machine were the same, and no run was discarded.

| | Before | After | Ratio of medians | Ranges overlap |
|---|---|---|---|---|
| Five regions: renders/s/core at the highest rate | **38,591**, 37,452, 40,851 | **36,624**, 37,994, 35,041 | 0.95 | yes |
| The highest rate, renders/s | 518,419, **539,239**, 552,784 | **535,005**, 543,455, 490,501 | 0.99 | yes |
| Servers' CPU for a render at 200,000 renders/s, µs | 41.8, 46.4, **42.8** | 45.8, **44.4**, 42.1 | 1.04 | yes |
| Loading, links/s | 76,270, **76,648**, 77,335 | 69,896, **68,366**, 67,432 | 0.89 | no |
| Standalone: one client's write, p50, ms | 0.471, **0.455**, 0.447 | **0.623**, 0.615, 0.631 | 1.37 | no |
| The same, p99, ms | 0.703, **0.679**, 0.671 | **0.895**, 0.863, 0.919 | 1.32 | no |
| The same, writes/s | 2,045, **2,103**, 2,140 | **1,558**, 1,577, 1,534 | 0.74 | no |
| One client with pipelines of 100, writes/s | **47,114**, 47,767, 44,683 | **38,979**, 39,769, 38,521 | 0.83 | no |
| Noise: seconds that the cores waited for the host's, summed over a run of about 115 s | 0.35, **0.51**, 0.57 | **0.57**, 0.36, 0.79 | | |

At the highest rate and at the fixed rate, every run was 100.000% on time, except that the second run of *before* had 99.985% at its highest rate. No run gave a wrong answer. A write in five regions took 395 to 422 ms at the median with either commit.

- This was the quietest of the four measurements, for both commits. Loading and a standalone server's writes were slower in every pair, so noise does not explain those costs.
- All three ranges for renders overlap. But all four measurements gave fewer renders for each core, by 4% to 10%, so a small cost is likely.
- The ratios are close to those of the third measurement. They show no further cost of the changes after af25e512, and no gain, but the two commits were not compared with each other.

## Some of the fixes to 0404238f

Three short runs each compared a11d24e7 with a commit shortly before 6c20c262. By medians, the later one gave 0.99 of the renders for each core, 0.92 of the highest rate, 0.95 of the rate of loading, and 1.06 of an import's. Its worst highest rate was 527,000 renders a second, against 617,000.
