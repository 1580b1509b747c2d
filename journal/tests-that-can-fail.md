# What CI runs, and why it can fail

**The problem.** At d155d02d, the step for known issues passed with `/bin/false` as the server: 70 errors, and status 0. No test ran a `debug_assert` or an overflow check. CI checked only the names of the planted defects, and a plain clone skipped the conformance suite.

## Known issues

One open bug was kept by hand in five places. [One list](../testing/known-issues.toml) now generates the page, and drives the tests.

| Verdict | Decision |
|---|---|
| A test gives no verdict | It fails the run. |
| A Rust test passes | It fails the run. Those are deterministic, so the list is out of date. |
| The replay of a seed passes | It is only reported. We first failed on this too, and three such tests passed within thirty commits that had not touched their bugs. To fail would invite deleting a bug that is still there. |
| A script holds | It is only reported. Many are races, and to fail would make CI flaky. |

The runner used to start no script after ten minutes, and called the rest errors. That limit would now fail every small machine, so it is gone.

## Assertions and planted defects

| Option | Result |
|---|---|
| A second profile for the workspace | It compiles RocksDB again. |
| One build of the simulator with assertions, and one with fail points | Each takes about 8 minutes of CPU. |
| **One build with both** | Chosen. 200 seeds take 4 minutes of CPU, and 50 with damage take 45 s. An assertion may now catch a planted defect before a checker does. |

We meant to try a rotating tenth of the planted defects. But one that needs the seeds takes minutes, and a failure would then blame an unrelated commit.
Most defects name a story that catches them, and all of those together take under 30 s of CPU. So CI tries each of them, and the nightly run tries the rest.
The first such run found four stories that no longer caught their defects.

## Time

Compiling and simulating do not depend on real time, so they share the cores. Tests of real processes have timeouts, so each suite gets four cores of its own, or they take turns.
The short history check judges no time limit but that of staleness and healing, because a busy machine may be late, and some refusals are known issues.

We took separate cores and ports for enough. But two power trials failed with `EIO` beside reproductions, each of which begins by copying the mount namespace.
The copy kept the trial's file system mounted and shut down, so its "reboot" mounted the same dead one. Beside a loop of such copies, six of six trials failed, and none did once the trials had a mount namespace of their own.
