# What the fixes after 257af1e3 cost in speed

**The loss that we had seen came from a stale [profile](profile-guided-builds.md).** With a new one, the fixes up to 59f742d9 cost nothing that these runs can show. No code was changed for speed.
The runs are few, and cannot show a cost of under about 5%.

## The problem

257af1e3 ended the work on speed. In three alternating runs of the whole job, c5a47049 then cost the servers 92.9 µs for a render against 86.4 at 27,000 renders/s, and 87.7 against 75.2 at 54,000.
Its proxies took 106 µs against 97.8, and at 54,000 it was 99.11% on time against 99.66%. Both had the profile of 8bc01bd3, and the compiler ignores the counts of a function that has changed.

We suspected three fixes too: compactions at normal priority, the margin of memory that write buffers need to grow, and the proxy's counting of its memory.

## Conditions

*Stale* is 59f742d9 with that profile, and *fresh* is the same code with a new one. The other builds have their own. The builds took turns in a rotating order, under the fresh one's scripts and load generator,
with [the settings of the benchmarks](../docs/benchmarks.md), on a virtual machine of 32 cores that ran nothing else. Builds of format 14 started from copies of stores that 257af1e3 had loaded. Every run is shown.

The new profile was recorded on three cores, with all of its training 100% on time. So clients that batch weigh a tenth of what they would on 32. A profile that suits these benchmarks better could hide a small cost of the code.

## The whole job

| | Renders/s | 257af1e3 | Stale | Fresh |
|---|---|---|---|---|
| The servers' µs for a render | 27,000 | 87.8, 82.5, 112.4† | 91.5, 92.2, 79.3 | 81.5, 78.0, 126.6† |
| | 54,000 | 77.4, 71.6, 100.5† | 86.2, 80.2, 73.8 | 71.3, 72.9, 99.4† |
| The proxies' | 27,000 | 99.3, 94.7, 117.0† | 106.5, 106.2, 94.9 | 94.0, 92.3, 120.6† |
| | 54,000 | 105.9, 104.2, 106.2† | 114.6, 113.1, 105.7 | 103.9, 105.8, 94.5† |
| On time, % | 27,000 | 100, 100, 100† | 100, 100, 100 | 100, 100, 99.5† |
| | 54,000 | 99.0, 100, 83.0† | 99.3, 100, 99.4 | 100, 99.998, 0† |
| KB written for a render | 54,000 | 1.05, 1.05, 1.04† | 1.07, 1.04, 1.05 | 1.05, 1.03, 1.03† |

† The host took 11% and 19% of the CPU from 257af1e3, and 27% and 28% from the fresh build. It took at most 1.9% in the other runs.

In the two calm rounds, the stale build cost the servers 8% and 12% more than 257af1e3, and the fresh one 6% and 3% less. **But the stale build's third run was about as cheap as the fresh one's**, so the machine drifts by as much as the effect.
The buffers grew eightfold in every run, and the bytes written are equal, so the margin costs nothing here.

## Side by side

To cancel that drift, three clusters of one follower, one leader and one proxy ran at once, one of each build. The proxies shared one core, the servers another, and the load generators a third.
Each had 4,000 users, 256 clients, 3,000 renders/s and a write for every 100 reads. `perf record -e cpu-clock` sampled all nine processes for 20 s, three times.

| µs for a render, outside the kernel | 257af1e3 | Stale | Fresh | In the kernel, for any build |
|---|---|---|---|---|
| Proxy | 25.9, 26.5, 26.6 | 28.7, 29.9, 31.2 | 25.4, 25.9, 26.6 | 58 to 59 |
| Follower | 25.3, 24.4, 26.6 | 27.9, 27.2, 29.5 | 22.6, 22.0, 23.7 | 17 to 18 |
| Leader | 35.9, 34.6, 36.2 | 38.3, 38.6, 39.6 | 35.4, 34.6, 34.9 | 18 to 20 |

The stale build is 9% to 14% dearer in its own code, in all three programs, and the new profile takes all of that back. No function of the fresh build has gained more than 0.6 µs, and others have lost as much, as inlining moved.
This has no deep store, so it says nothing of the compactions' priority.

## Against the previous release

| | 1d5d46e6 | 257af1e3 | Fresh |
|---|---|---|---|
| `make bench`, renders/s/core | 56,183, 57,211, 11,316† | 59,553, 59,077, 27,877† | 61,542, 61,885, 1,524† |
| Its highest rate, in thousands | 708, 602, 73† | 699, 721, 173† | 699, 711, 4.7† |
| The fleet through proxies: the servers' µs | 53.8, 48.9, 49.7 | 53.7, 49.1, failed | Failed, failed, 48.8 |
| The proxies' | 109.0, 99.6, 101.3 | 99.5, 94.8, failed | Failed, failed, 93.3 |

† The host took 539, 430 and 746 core-seconds, and at most 5 in the other runs.

In the calm rounds of `make bench`, a core serves 1.09 times as many renders as at 1d5d46e6, and 1.04 times as many as at 257af1e3. The fleet's one pair with 1d5d46e6 gives 0.98 for the servers, and 0.92 for the proxies.

**Three of the fleet's runs did not start**, through [a fault of the benchmark](bugs/benchmark-takes-later-cache.md), and there was no time to repeat them.
The fleet without proxies was not run, and nor were fixes after 59f742d9.

## What failed

A first series ended in its builds. They shared one `target`, to compile RocksDB once, and we had deleted only the libraries that are pure bitcode. Those under `crc-fast` also hold object code, so they kept the other profile, and the link refused the mixture.
