# Upgrades, old data, installs and two cores

These checks of format 11 ran on one machine of 32 cores, which other work kept at a load average of 40 to 490.

## Upgrades and installs

| Check | Commit | Result |
|---|---|---|
| `make upgrade-trial` | 59ea7688 once, and 13c6edfe twice | It passed, with no failed render and no wrong answer. Of 7,200 writes, 40 to 70 failed. |
| The same | 2acc6a22 | **The first run failed.** A second, unchanged and beside a run of 13c6edfe, passed with 59 failed writes against 54. |
| Folders and backups of formats 8, 9, 10 and 11 | 2acc6a22 | Each old program loaded 102,404 rows into a server and into three regions, took a backup, and was killed. The exports were equal after opening, after finalising, and after a restore. An old token and an old `ONCE` key still worked. |
| d155d02d's tests of its Rust, Python, TypeScript and cluster clients, its examples and its tutorial | 2acc6a22 | All passed against the new server. |
| `make demo` in a new clone, with an earlier build's `target` | 2acc6a22 | Every render was on time and right. |
| The archive, the unpacked Debian package, and `cargo install --git` | 2acc6a22 | Each rendered 40,000 feeds in five regions, all on time and right. The wheel, the npm package, and the Python and Rust clients from git ran their examples. To save time, that install linked a RocksDB that was already built. At 13c6edfe it passed with its own. |

In the failed run, the steps took 231 s and so outlasted the load of 120 s. No render failed or was wrong, but 2,289 writes failed, the median write took 1.6 s, and the history was not judged.
The disk was shared, and another test's nodes logged syncs of 0.5 to 2.8 s in that minute. That is probably why, but the trial's own logs were not kept.

The old programs were 156c48c6 with the feature `previous-format`, a2adec98, d155d02d and ed53cd5e.

## The tests on two cores

These ran at ed53cd5e, with priority over the machine's other work.

| Step | Minutes | Result |
|---|---|---|
| `cargo test` | 70 | 1,853 passed. One failed because other work had filled the disk, as its error said, and it passed once there was room. |
| `step-protocols` | 5 | It passed, once Prometheus had been installed. |
| `step-clients`, `step-history`, `step-disks`, `step-known-issues` | 5, 2, 2, 7 | They passed. |
| `step-without-proofs` | Stopped after 25 | The stories passed. Of 129 process tests, 86 had passed, and **one had failed**. |
| The lints, `step-seeds`, `step-assertions`, `step-dependencies` | | Not run. None depends on real time. |

`a_standalone_server_grows_to_four_regions_and_is_then_retired` failed in that same minute of slow syncs. Its `liana verify` was still reading back when the harness's 60 s ran out, of which its load takes 25.
So `while_verifying` depends on the disk's speed. The test was neither changed nor run again, and it had passed under `cargo test`.

## Format 12, at 1c1d8044

The load average was 50 to 160.

| Check | Result |
|---|---|
| `make upgrade-trial`, on two shapes of cluster, and once more at 5d700f36 | It passed, with no wrong answer. |
| 0404238f's Python, TypeScript, Go and cluster clients, its tutorial and its conformance suite | All passed. Its Rust client and Java examples were not run. |
| `make defects` | 287 of 288 held. `slow_disk_sheds_reads_in_partition.py` had 18,679 of 60,000 reads refused, and none in a second run. That was not traced. |
| `make planted-defects` | 238 of 239 were caught. *token-ignored-after-fallback* was not. |
| `make model-check` | It passed. |
| 20,000 new seeds | Seven failed, all by refusals. Five are [the paused sole voter](bugs/paused-sole-voter-restarts-at-move.md), and one is [an abandoned fill](bugs/abandoned-fill-is-awaited-for-ever.md). |
| 3,000 new seeds with damage | All passed. |

## Format 13

The load average was 100 to 340, and the disk was shared. [The record against the promises](../testing/promises/PROMISES.md) has its own runs.

| Check | Commit | Result |
|---|---|---|
| `make upgrade-trial`, with 200 s of load | bedfef27, and then 2b70a83a | **The first run failed,** because `liana verify` took the old release's refusal of `PLAN` for a torn read. With that corrected, it passed. |
| d8c3579b's Python, TypeScript, Go and cluster clients, its cookbook and its tutorial | bedfef27 | All passed. Its Rust client and Java examples were not run. |
| `make demo` in a new clone | 0cd64842 | Every render was on time and right. |
| `make defects`, with two scripts on each set of cores | 553bb8b0 | **287 of 294 held.** See below. |
| Planted defects | bedfef27 | All 302 were caught. |
| `make fuzz` | 975d2182 | 10 million inputs for each of the five targets did no harm. |
| Disk trials | bedfef27 | 244 passed, of the 1,320 that `make disk-trials` has. |
| `make model-check` | bf1f9e9c | `counterexamples`, `explore`, `sample` and `transactions` passed. **`moves` and `announcements` did not finish** in the time that we had. |
| 7,000 new seeds, of the 20,000 that we meant to run | 553bb8b0 to 0cd64842 | Five failed. One is [the paused sole voter](bugs/paused-sole-voter-restarts-at-move.md). The others were faults of the simulator or its checks, and pass now that those are corrected. |
| 5,000 new seeds with damage | The same | One failed, and passes with the corrected model. |

Of the seven scripts, two timed out in their set-up, and five showed refusals or delays, at a load of about 330. No script was changed.

- `proxy_cut_follower_fails_pipeline.py` failed again at that load, and so it did with d8c3579b.
- The two scripts of blocks beside a backup had 62 and 71 failed blocks in the same minute, nearly all `UNKNOWN`. `bootstrap_from_saved_file_wedges_cluster.py` had a write refused just after its recovery.
- Each of the seven held in a later run, six of them with priority over the other work. So we blame the machine, but did not trace any.

`make test` failed in each of its four runs, the last of which took 12.4 minutes with a warm `target`. The causes, all corrected, were races in two tests' set-ups, the tutorial's `make build`, which replaced the program under another test, a test that still expected three copies to be refused, and a fuzzer that left out the element of `WATERMARKS`.
Two more tests failed only at a load of 330, and were not changed: `a_pipeline_of_large_writes_to_a_far_shard_…`, which does so with d8c3579b too, and `it_outlives_a_restart_of_liana_during_the_scan_for_a_truncate`.

**`make test` needs about 15 GB of disk,** of which 10 GB are the logs that its leaders allocate in advance. It once ran out.

## Dead code

A search by name misses a function that shares its name with another. So we marked all 5,578 public functions and constants as deprecated, and collected the compiler's warnings.
Only 22 had no use: 15 stand-ins for systems other than Linux, and seven methods of the Rust client. Six of those now have a test, and `without_gathering` has none.
