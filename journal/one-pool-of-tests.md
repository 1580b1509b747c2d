# Running the tests in one pool

## The problem

`make test` took 39 minutes on 32 cores. It had four phases in turn, and gave each test of real processes four cores, of which those tests used 8%.

## What we measured first

We ran all 2,212 Rust tests of d8c3579b under `cargo nextest`, nine at a time, on a machine whose load was 50 to 90, with a control group for each test's CPU.
The 613 tests of real processes took 7,330 s, and 2,392 s of CPU. One failed. The longest took 115 s, so no single test bounds the pool.

A cold `cargo build` took 83 minutes of CPU, and linking the tests afterwards 83 more. One command now builds both.

## The choices

| Question | Choice | Why |
|---|---|---|
| Test while the rest is being built? | No | A linker slows the syncs that tests wait for. |
| One pool for both runs of the restart tests? | Two, side by side | nextest runs a test once, and a second copy of the program would cost another link. |
| Pin each test to a core? | No | The nodes size themselves by the cores that they see, so that would change what is tested. The suites keep the four cores that they had. |
| Lint in a folder of its own? | No | It would compile RocksDB again. It runs behind the seeds, when nothing else needs Cargo's lock. |

## The result

The first cold run took 14.9 minutes, of which 6.0 went to the builds, beside other programs' tests. It used 330 minutes of CPU, which is 69% of the machine. We did not time the changes apart.
The longest lanes were the pool (533 s), the history check (487 s), the second pool (483 s) and the clients (401 s).

## What failed in the crowd

- **The saved clusters** have fixed ports, so the test's two runs met, and one gave up after a minute. They now take turns.
- **The test of a slow disk** failed in two runs of three, with a report of damage. Our first guess was that a start uses only one of the two copies of the log's end. It uses both.
  The test dropped the log's last sync after it had ended, and kept the position that is written after that sync. No power cut leaves that. It passed only if the copy held all that the sync covered, and in a crowd a worker writes more in between.
  The test now cuts the power while the log's sync is stuck. It passed 12 times of 12, all at once on two cores. It fails if the syncs are made in turn, and if the copy is not restored.
