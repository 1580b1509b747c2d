# The seeds that were run after the fixes

These seeds of [the simulator](simulator.md) were new, and ran as the last fixes landed. A seed can give another run on another commit.
None showed lost data, a wrong answer or a crash of the server. Those that still fail are refusals, and each is a [known issue](../docs/known-issues.md) unless its row says that it is a suspicion or was not traced.

Three runs were stopped because the code changed. The last two rows are complete, and 19 of their 130,000 seeds failed.

| Seeds | Count | Commit | Failures |
|---|---|---|---|
| From 160000000 | 18,000 | six, from 01f7a86d to cf3a40f2 | 2 |
| From 161000000, with `--damage` | 18,000 | the same six | 3 |
| Further seeds with `--damage` | 21,000 | 04d5cdd7 | none |
| 170000000..170010000 | 10,000 | cb3d605d | 5 |
| 171000000..171040000 | 40,000 | d235bcb6 | 9 |
| 172000000..172005000 | 5,000 | 0bda35e1 | 2 |
| 173000000..173030000, with `--damage` | 30,000 | c1588989 | 2 |
| 174000000..174100000 | 100,000 | c1588989 | 17 |

Commit c1588989 is the last change to the server.

## The failures

| Seeds | Cause | Status |
|---|---|---|
| 160002147, 160004562, 170005574, 171003278, 171014794, 171021824, 171028192, 172002907, 174013482, 174024163, 174069797 | [Two regions are cut off together, and one has a newer replica that has restarted.](bugs/old-format-two-cut-regions-refuse.md) | Open before format 10 |
| 170000432, 171037023, 172003480 | [A follower holds reads until each remote leader has been asked.](bugs/old-format-holds-reads-for-scouts.md) | Open before format 10 |
| 170004556 | [A late local stream holds the reads of a region that is cut off.](bugs/late-local-stream-holds-reads.md) | Open |
| 174002916 | [A follower that has just started holds its reads twice.](bugs/first-stream-leaves-reads-held.md) | Fixed later |
| 170008049, 171029309 | [One slow turn sheds writes that could have finished.](bugs/slow-turn-sheds-writes-that-could-finish.md) | Open |
| 171017803 | [A chain of writes that must take turns is shed.](bugs/writes-behind-blocks-refused.md) | Open |
| 171017350, 173005136, 174013975 | [A snapshot stalls after its receiver's answers were dropped.](bugs/dropped-chunk-answers-stall-snapshot.md) | Fixed at 2e6fb8cb |
| 173019795, 174036315 | [A write waits behind the retry of a delegated block.](bugs/block-behind-relayed-retry.md) | Open |
| 171020518 | [A new connection delays the election that begins an era.](bugs/new-connection-delays-new-era.md) | Open |
| 174047616 | A region that was cut off refused a list that the connection had just written. Its follower's stream had not carried that change. | Open, as [a suspicion](untraced-failures.md) |
| 174050253 | A write was shed behind a keyed block and its retry, while the cluster config was changing. Why it was shed was not traced. | Open, as [a suspicion](untraced-failures.md) |
| 174067904 | After the faults had healed, a command got `UNAVAILABLE` because its link type was unknown. It was not traced. | Open, as [a suspicion](untraced-failures.md) |
| 174071084, 174074304, 174091964 | A region that was cut off refused a read. The first and the last are in format 9. They were not traced. | Open |
| 174085269, 174088890, 174091675 | [A snapshot stalls after a fence has dropped its chunks, or their answers.](bugs/dropped-chunk-answers-stall-snapshot.md#three-more-seeds) | Fixed at 2e6fb8cb |
| 174077213, 174097971 | A write got `OVERLOADED`. They were not traced. | Open |
| 161005882, 161015178 | [A copy that its log could restore was listed as empty.](bugs/replayable-copy-listed-as-empty.md) The second was only seen to fail alike, and to pass with the same commit. | Fixed at 04d5cdd7 |
| 161016129 | [The simulated leaders did not tell an unknown follower of a loss](bugs/simulator-omits-notice-of-loss.md), as the real ones do. | Fixed in the simulator |
| 170002629 | [The checker counted a sole voter's term that never reached its disk.](bugs/checker-counts-unsynced-primary.md) | Fixed in the checker |

The first two rows give the same error. A trace cuts each message at 400 characters, which can hide the heartbeat that tells them apart, so raise that limit in `world/environment.rs` to read one.
The statuses above are those of that time. The seeds that were not traced now give other runs, and can no longer be traced on the present code. The three that are listed as suspicions now pass, which shows nothing.

## Later seeds

| Seeds | Count | Commit | Failures |
|---|---|---|---|
| From 510000000, until the run was stopped | At least 3,400 | 6c20c262 | 3 |
| 520000000..520003000 | 3,000 | c4e2310a | 2 |

None showed lost data or a wrong answer.

| Seeds | Cause |
|---|---|
| 510001065, 510003469 | [A sole voter restarts when it first gets a neighbour.](bugs/paused-sole-voter-restarts-at-move.md) |
| 520001129, 520002749 | A leader restarts in the same way, as if it had been resumed from a snapshot. In the second, it had never been paused, and the sign that made it doubt was not traced. |
| 510002182 | [A step of a follower's clock expires a held write.](bugs/clock-step-expires-held-write.md) |
| 640007707, 640010229, 640010749, 640013905, 640018058, at 1c1d8044 | A sole voter that was paused restarts at its first move, as above. |
| 640002789, at 1c1d8044 | The same, for a slow clock and with no pause. That fits 520002749, which passes at that commit. |
| 640006903, at 1c1d8044 | [A fill is awaited for ever after a load.](bugs/abandoned-fill-is-awaited-for-ever.md) |
