# A recorded profile guides every build

## The problem

A render's profile is flat: no function of a follower or a leader takes more than a few per cent. The compiler's choices of inlining and layout reach all of them at once.

## Training in each build, which lost

Commit 9b33eccc holds `scripts/optimize.sh`. It builds the program with counters, trains it for about a minute, and builds it again, both times with `lto = "fat"` and one codegen unit.
The training used three other workloads, another seed, another mix of reads, and three regions. Both builds link the ordinary build's RocksDB, which Cargo would otherwise compile again for each set of flags.

These are alternating runs of `benchmarks/renders.sh` on 32 idle cores, with `GENERATORS=3 PEAK_FLAGS="--budget 66 --warm-up 14 --seconds 5"`. The source is that of c3cf6e4a, and one load generator drove both builds.

| Build | Renders/s/core | Renders/s | Loading, links/s | Time to build |
|---|---|---|---|---|
| Ordinary, with thin LTO | 22,236, 30,871, 29,550 | 286,000, 495,000, 446,000 | 46,000, 56,000, 56,000 | 3 minutes |
| Profile-guided, with fat LTO | 31,472, 35,282, 35,203 | 410,000, 495,000, 500,000 | 63,000, 67,000, 70,000 | 16 minutes more |

The medians differ by 19%. The second pair ended at the same rate, and differs by 14%, which is the better figure. The host kept the first ordinary run waiting four times as long as any other.
The profile and the fat LTO were not measured apart.

We had guessed five minutes for that build, but fat LTO runs on one core, twice. It also needs an `llvm-profdata` of the compiler's own LLVM version, which a Rust installation lacks by default.

## A profile in the repository

We had first rejected this, because function names depend on the compiler's version and on every dependency, so the profile would silently stop applying. But Cargo passes exactly that dependence to the compiler, as `-C metadata`.
So [a wrapper](../pgo/rustc.sh) adds the profile only to the crates whose metadata was recorded. An older compiler never sees a file that it cannot read, and the worst case is today's build.

| Option | Why not |
|---|---|
| `-Cprofile-use` in `.cargo/config.toml` | Its path must be absolute, and every compiler would have to read the file. |
| `rustc-workspace-wrapper` | Cargo hashes its path into the metadata, so the names would depend on where the checkout is. |
| Pinning the toolchain | A machine that cannot download that version could not build. |
| A dense profile | What the training never ran, such as backups, would be optimized for size. |
| One codegen unit | It makes the profile outlast more edits, but gained nothing below, and its three builds took 802 s against 708. |

Commit 3383eca9 compares four builds with thin LTO, at 520,000 renders a second in the feed benchmark's cluster, with one load generator. The figures are the servers' cores, and the µs of a render where at least 99% were on time.
**The host starved all runs but the last two**, so the others show only the direction.

| Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 16 codegen units | 11.20; 21.7 µs | 10.74 | 11.02 |
| 16, with the profile | 10.22 | 9.40 | 9.25; 17.8 µs |
| One codegen unit | 11.24 | 10.62 | 10.08; **19.4 µs** |
| One, with the profile | 10.43; 20.1 µs | 10.11 | 9.15; **17.6 µs** |

So the profile alone saves about 9%. The 14% above included fat LTO, which would add minutes to the linking of every test.

## Names that outlast a new dependency

The guard by metadata was right, and silent. Commit 62345c24 gave `liana-protocol` one dependency, and from then on no function of six of the server's crates had a recorded name. A review found that only after the release.

| Option | Outcome |
|---|---|
| Fail the lint when a crate's metadata is not the recorded one | Every change of a dependency would wait six minutes for a new profile. |
| Check only for a release | Every benchmark in between would compare a build with the profile to one without. |
| Restore the old metadata of our own crates | It gained nothing on the stale profile: 11.6, 11.8 and 12.3 µs for a render, against 11.8, 11.9 and 12.3. |
| **Give each crate a metadata of its name, and each library one of its name and version** | Chosen. The compiler's own version is now the guard, so the list of crates has gone. |

[The lint](../pgo/check.py) compares the names in the program with those in the profile, and fails on d8c3579b's program. We have not timed the new profile by itself.

## Training the fleet's shape

The training now has independent clients, plans, a proxy on both kinds of socket, and followers of one, two and four threads. Two things went wrong in recording it.

- **On a busy machine it trained the wrong code.** Nearly every render was shed, so the counts described an overload. Look at the shares on time that `make profile` prints. One of its 18 runs still overloads the build with counters.
- **A `target` folder that was copied from another checkout failed to link** after the profile changed. Its libraries name that checkout's profile, so Cargo did not rebuild them.

## The load generator

Its own profile is flat too: parsing replies takes 6%, copying 6%, comparing payloads 5%, and nothing else over 5%. With three threads a region it was at most 62% busy at 500,000 renders a second, so it was left alone.
