# The long checks of 59f742d9

These ran on the optimised build of 59f742d9, and **not on any later commit**. No check found lost data or a wrong answer. They found [one new bug](bugs/proxys-contended-blocks-end-unknown.md), a needless `UNKNOWN`.

All ran in 85 minutes on six cores of a busy 32-core machine, whose load average was 55 to 125. Most data was in memory (tmpfs), and so were the disk trials' files and images. The scripts of `store`, and those that name a mount, had a real disk.

## Recorded histories

Each [profile](../testing/promises) had two cores, but for `five`. Until the marathons ended, most of the others shared the two of `marathon-transactions`.

| Profile | Seed | Result |
|---|---|---|
| `marathon` | 527563 | An hour, with 160,614 acknowledged writes and 1.9 million items read. 78 violations, all [the checker's mistakes](bugs/checker-rejects-closes-after-a-freeze.md). |
| `marathon-transactions` | 267379 | An hour, and 51,360 blocks. I4 failed for 27. Each began within 6 s of the start of a partition of 330 s, and its client gave up after 200 s, as that profile's description warns. The profile is not corrected. |
| `five`, which is `isolation` with five regions, two copies, 255 shards, keys and proxies, on four cores | 778119 | P6b failed for 7 of 20,342 writes, all isolated blocks on six busy ids. Six were refused for lack of a turn, or behind such a block, which the contract allows and the check does not. One is the new bug. |
| `upgrade`, from 1d5d46e6 with a rollback | 748170 | `liana status` took 31 to 51 s to be healthy after four faults, because reads were late. Its cores were saturated. With the same seed on two cores of its own it took at most 7 s, and every check passed. |
| `warm` | 866824 | One write with a forged token got `UNKNOWN` from a proxy, and not `ERR`. Its first attempt had no answer while a follower restarted, and the proxy lets no later error speak for such an attempt. The check is stricter than that, and is not corrected. |
| `copies` | 949536 | G11 failed once, by [a known mistake of the checker](bugs/checker-credits-deletion-to-wrong-write.md). It credited a deletion to a delete with `IFVERSION` that had ended in `UNKNOWN` 99 s earlier. The deletion is dated 62 ms after a delete without a condition was sent, whose connection broke. |
| `keys` | 319126 | K1 and K2 failed twice. The check expects `liana follow` to exit at a collision, but since 706c6baf it leaves out the second key's rows and goes on, as its guide says. The first key kept its object each time. The check is not corrected. |
| `isolation`, `archive`, `bulk`, `loss` | 555776, 774585, 31827, 841700 | Passed |
| `moments`, `everyday-power`, `relay`, `churn` | 843347, 605225, 882547, 594509 | Passed |

Every other check passed in the profiles that failed. The lies that test the checker itself were told only in `isolation`, `archive`, `marathon-transactions` and the first `upgrade`.

## Reproductions

Of the 417 scripts of [fixed bugs](../testing/defects) outside `scale` and `limits`, 410 held. Up to seven ran at once on two cores, where `make defects` gives each four.
One of the other seven lacked `redis-cli`, which `make defects` now installs. Six measure a speed or a flood. Each of the seven then ran once on four cores with no other check beside it, and held.

| Script | On the crowded cores | On four |
|---|---|---|
| `bulk_load_waits_in_its_socket` | An answer after 6.0 s | 3.3 s |
| `large_writes_end_in_unknown` | 38 `UNKNOWN` and 66 `UNAVAILABLE` | 3 `UNKNOWN`, of the five that it allows |
| `paced_ids_stall_other_links` | No verdict: 2 `UNKNOWN` in its control | None |
| `returning_leader_exhausts_memory` | No verdict: it had not caught up in 120 s | It caught up, within 335 MiB |
| `noisy_neighbour` | Up to 14% of misses were late | None |
| `proxy_cut_follower_fails_pipeline` | 327,000 reads refused | None |

So these six say nothing good about a node that is starved of CPU.

Of the independent tests' original scripts, 31 ran as well: most of those that were never moved here, or whose assertions have changed since. 27 held, one of them once `boto3` had been installed. Three need format 12, which no longer serves.
One expects `UNKNOWN` from the Go client, which now waits for a lease and so knows that it has sent nothing. Their counterparts here held, where they have one.
Some hold only because the manual admits their case. Of those, [a restored counter with a value that the cluster never had](bugs/restore-makes-late-write-that-found-nothing.md) is not among the known issues.

## Planted defects and disks

- All 326 planted defects were caught, 309 by a story and 17 by a seed.
- No disk trial failed: 80 of damage (seeds from 500000 and 500100), 6 of power cuts, and with `--deep` 6 and 2 (all from 500000).

## Later commits

Independent tests recorded histories in five regions, with two copies, 255 shards, keys and the proxy: five at 59f742d9, and more at 57ea74e1, after the last change to the servers. None had a lost write or a wrong answer. The later ones had refusals and answers over 5 s after every node had been killed, with the whole cluster on two cores.
The upgrade from 1d5d46e6, with a rollback, passed with format 14 frozen. `make model-check` did not run to its end: the models of isolated blocks, the counterexamples and the announcements passed.

## New seeds with shrunk limits

Of the 20,000 that were meant to run, 7,000 did, from 270110000 at 86e5f9a7, and a part of the next thousand. A seed takes 4 to 6 s of a core. Six failed. None lost a write.

| Seed | What it broke | Cause |
|---|---|---|
| 270111239, 270113941 | A write ended in `UNKNOWN`. | [A sole voter that had been paused restarted at its first move.](bugs/paused-sole-voter-restarts-at-move.md) |
| 270111034 | A write with a new id was refused. | Its shard changed its home meanwhile, which is now a known issue. |
| 270112487 | A block was refused 5.2 s after the heal. | One voter had lost its disk and another its power, so a commit needed the first. That caught up by a kilobyte at a time, 215 ms away. |
| 270115675 | **A read was stale 5.0 s after the heal,** by a write that had been acknowledged 1.2 s before. | With a log of two entries, a primary handed over to a voter that turned out to need a snapshot. That voter began an election, refused the snapshot of the earlier term, and still called itself current. It is [open](bugs/failed-handover-leaves-replica-stale.md). |
| 270117003 | The config did not come to rest in time. | It still changed every 4 s after 100 s. It was not traced, and fails at 4fa15509 too. |

## Not run

- The profiles `wide`, `far`, `node`, `shards`, `crowd`, `slow`, `disks`, `changing`, `big`, `heavy`, `returns`, `reboots`, `clocks`, `failing`, `libraries`, `proxy`, `tools`, `tools-node`, `everyday`,
  `cells`, `detours`, `balance`, `power`, `sidecar`, `retention`, `contests`, `seats` and `transactions`, and the two that `make test` runs.
- The 32 scripts of fixed bugs in `scale` and `limits`, which need eight idle cores, and the expected failures.
- The original scripts that need PostgreSQL 13 or the Java libraries.
- The rest of the 1,320 trials of `make disk-trials`.
