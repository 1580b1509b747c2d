# Profile-guided optimization is worth 14%, and is not yet the default

## The problem

A render's profile is flat: no function of a follower or a leader takes more than a few per cent. The compiler's choices of inlining and layout reach all of them at once.

## What was tried

Commit 9b33eccc holds `scripts/optimize.sh`. It builds the program with counters, trains it for about a minute, and builds it again, both times with `lto = "fat"` and one codegen unit.
The training used three other workloads, another seed, another mix of reads, and three regions. Both builds link the ordinary build's RocksDB, which Cargo would otherwise compile again for each set of flags.

These are alternating runs of `benchmarks/renders.sh` on 32 idle cores, with `GENERATORS=3 PEAK_FLAGS="--budget 66 --warm-up 14 --seconds 5"`. The source is that of c3cf6e4a, and one load generator drove both builds.

| Build | Renders/s/core | Renders/s | Loading, links/s | Time to build |
|---|---|---|---|---|
| Ordinary, with thin LTO | 22,236, 30,871, 29,550 | 286,000, 495,000, 446,000 | 46,000, 56,000, 56,000 | 3 minutes |
| Profile-guided, with fat LTO | 31,472, 35,282, 35,203 | 410,000, 495,000, 500,000 | 63,000, 67,000, 70,000 | 16 minutes more |

The medians differ by 19%. The second pair ended at the same rate, and differs by 14%, which is the better figure. The host kept the first ordinary run waiting four times as long as any other.
The profile and the fat LTO were not measured apart.

## Why it is set aside

- We had guessed five minutes for the build. Fat LTO runs on one core, twice.
- It needs an `llvm-profdata` of the compiler's own LLVM version, which a Rust installation lacks by default.
- A committed profile would need neither. It was not built: its function names depend on the compiler's version and on every dependency, so it would silently stop applying.

The next trial is the same script with thin LTO, whose builds use every core.

## The load generator

Its own profile is flat too: parsing replies takes 6%, copying 6%, comparing payloads 5%, and nothing else over 5%. With three threads a region it was at most 62% busy at 500,000 renders a second, so it was left alone.
