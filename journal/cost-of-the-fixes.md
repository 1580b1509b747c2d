# What the fixes to a2adec98 cost in speed

By medians, the feed benchmark gives 10% fewer renders for each core, and a standalone server's single write takes 29% longer.
The machine was noisier during two of the three runs with the fixes, so these figures may overstate the cost. We kept the fixes, and have not profiled them.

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
- A single write is expected to be slower, because [a sole voter now syncs twice for each commit](bug-last-second-lost-silently.md). We did not measure that fix apart from the others.
  This disk syncs quickly. On a disk whose syncs dominate a write, expect about twice the latency.
- The graph four times the memory, and the runs with stalls, were not repeated.
