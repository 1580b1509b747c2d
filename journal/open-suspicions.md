# Suspected bugs that have no script yet

The authors and reviewers of the fixes found these by reading the code, or saw them once. Each needs a reproduction, and then a place in [the known issues](../docs/known-issues.md) or a fix.

## Losses and wrong answers


## Refusals and delays

- A handover of a primary to a region that is about 270 ms from the other voters may hide a committed write there for over the one second that the simulator allows. `liana-sim --seeds 440023778` shows 1.3 s at commit 1092c11a, whose further messages only change the timing. It was not reproduced without them.
- `liana follow` once exited with "Connection reset" while it and Liana were killed at random. It was not traced.
- A first `liana changes` into a pipe of another user begins with an empty line, since it may not mark that pipe.
- After a recovery, `liana status` once listed an unfinished purge with 400 links left. Nobody checked whether it went on.
- By reading, one slow leader still [narrows the window of writes](bugs/slow-leader-sheds-for-all.md) for every shard, which could shed a bulk load to the others.
- A leader still has [one network thread](leader-rounds.md#the-network-thread), which by our estimate fills when about 14 cores are busy.
- By reading, a step of a follower's clock can still [refuse a held write that is rerouted](bugs/clock-step-expires-held-write.md).
- `liana-sim --isolation` had an atomic read refused with no fault in seed 8134 at bda735c4, and in seeds 234 and 274 at about facef575. The last two reads were sent after the faults had ended, so the check is right to count them. In 274 the shard that the error names was current all the while. That fits the reads that did not converge before 4d23e2e6. All three seeds pass since, but its change of timing could explain that too.
- A bootstrap that came 0.1 s after a follower's start once overlooked the history in its saved cache.
- Leaders that a recovery gave up can [stop the recovered side](bugs/leftovers-stop-recovered-cluster.md) if the catalog was not recovered, and once made its shards lost.
- While rebooted voters wait for a paused leader or a dead follower, [cached reads are refused](bugs/cached-reads-refused-while-voters-await-dead-leader.md) for up to 20 s.
- [The bound on a leader's memory for blocks](bounded-blocks.md) has gaps. A backup holds all of a cut's late writes in memory.
- In the check's run of an hour, 16 writes failed 5 to 6 s after a cut of 330 s had healed. It was not traced.
- While 15 nodes were rolled and their regions' copies changed, about 1% of renders and 0.4% of writes failed. It was not traced. In a repetition with a light load, no read of 15,825 failed, and 2 of 13,554 writes ended in `UNKNOWN` during a leader's restart. `no_write_fails_while_leaders_restart_and_the_copies_change` showed none, with 180 timings.
- A paused `liana backup` in `tools_under_faults` once died with no output. It did not recur in 16 runs.
- An import once refused a headerless TSV export whose first row's data had a newline, and asked for `--quoted true`.
- After a restore, an expired object's links often outlived it by about 10 s. By reading, a `PurgeDelete` names the version of the last inverse write from the link's shard, and after a load there has been none. So it is declined, and sent again after `PURGE_RESEND`. No promise bounds that time.
- By reading, a bulk load is refused while [a replica that has left](bugs/departed-replica-keeps-leader-unready.md#what-is-left) is kept beside a superseded copy.
- Seed 1539 once failed with an `OVERLOADED` behind its connection's earlier writes, on a draft of b40dc7a9. It was not traced.
- Through a proxy, [very many reads behind a slow write](bugs/proxy-reads-behind-write-time-out.md) may time out.
- A leader that has forked and left a shard [shows its fork again when it restarts](bugs/judged-fork-is-shown-again.md). If the clocks are then earlier than the fork's writes, the shard could refuse.
  Five stories with clocks that went back did not show it. The voters also date a fork by their own watermark, which may be why.
- In one run of `throttle_outlasts_large_merges.py`, 33 merges got `UNAVAILABLE` instead of `OVERLOADED`. That did not recur in 24 rounds.
- For 2.3 s after a stream opens, reads that time out on a busy leader [get `UNAVAILABLE`](bugs/timed-out-miss-says-overloaded.md), and not `OVERLOADED`.
- A region that is cut off refuses some items once [its kept changes exceed their limit](bugs/cut-region-refuses-http-after-missed-change.md), or if [a list is hot or its answer takes several pages](bugs/cut-region-refuses-inverse-lists.md). Without a detour, so it does once [a connection has seen millions](bugs/cut-region-refuses-after-many-reads.md). An independent check had 11 of 1,634 reads through a proxy refused after a detour, which were not traced to these.
- In seed 174047616, at c1588989 and in format 10, a region that was cut off refused a list that the connection had written just before. The follower had dropped a subscription while the write was in flight.
  A [detour](bugs/cut-region-refuses-http-after-missed-change.md) now brings that change unless the whole slot is dropped. The seed can no longer be replayed.
- In seed 174050253, at c1588989 and in format 10, a write got `OVERLOADED` after 3.4 s behind a keyed block and its retry, while the cluster config was changing. That breaks promise 6. It resembles [the shedding after a slow turn](bugs/slow-turn-sheds-writes-that-could-finish.md), but was not traced to it.
- In seed 174067904, at c1588989, a command got `UNAVAILABLE` after the faults had healed, because its link type was unknown and no fresh copy of the catalog could be reached. It was not traced.
- A keyed add [whose shards have moved between many retries](bugs/refused-add-keeps-its-placement.md) can need more round trips than its deadline allows.
- By reading, many large blocks of retypes at once, or one on a replica whose disk is far smaller than its primary's, can still [fill a small disk again and again](bugs/large-block-refills-small-disk.md).
- A flood of large merges or ranges [made up to 0.5% of another client's reads late](../docs/benchmarks.md#overload-and-greedy-neighbours).
- `no_primary_moves_between_bursts_of_writes_however_slow_all_disks_are` once saw an idle primary move, with reads of up to 20 s on every disk, when further messages had shifted the story's random numbers. It was not traced.
- On a slow disk, a leader [needs 7 s to open 255 shards](bugs/slow-opening.md), and longer after a rollback or a salvage. A store whose buffers have grown also [replays up to 2 GiB of log](sizing-the-store.md#what-it-costs-and-what-is-left).
- If a cache below the page cache answers [the disk's probe](bugs/hung-reads-fail-idle-node.md), the first write to a leader whose reads hang still fails.
- Reads were once [shed for 39 s](bugs/long-shedding-on-slow-disks.md) on a shared, slow disk. Three attempts did not reproduce that.
- `a_cluster_grows_and_shrinks…` failed once on a machine with a load of 400.
- In one of five runs of `conditional_block_kills_every_leader.py`, on busy cores, a leader's process had ended by the time that the objects were written, before the block. Its log was not kept. The kernel's log shows no kill for memory and no crash then. It did not recur in 19 more runs of that set-up, some with random pauses of the leaders or a full disk. Nor did it in twelve runs at a11d24e7 and later, of which seven kept filling the disk and four kept pausing leaders. Nor did it in twelve more, or under [random errors of the file system's calls](storage-assumptions.md#two-experiments). The script now prints the logs if it does.
- In [the fleet's trial](fleet-trial.md#the-whole-trial) on an idle machine, 4% of the changes took over a second to reach `liana verify`, and up to 6 s. The delays came during the leaders' upgrade, and their cause is untraced.

## Limits in the manual that have no test

Each falls short of a promise.

- A command that waits in a send buffer of over 4 MiB, in a TCP proxy or in a flood [can be answered after 5 s](../docs/reference/fault-model.md#with-no-fault).
- A client that has floors [gets its plans refused](../docs/use/hedging.md) if they read a shard that is stuck.
- A leader with a large store [replays its log for up to 23 s](../docs/operate/runbook.md) after a crash, and a shard that needs it takes no writes meanwhile.
- In a partition, a connection with over 8 MiB of unanswered writes [can be answered after 5 s](../docs/reference/fault-model.md#in-a-network-partition).
- A region that is cut off can [refuse items that promises 2 and 8 do not forbid](../docs/reference/fault-model.md#in-a-network-partition): to a connection that has seen over a million, or whose follower is short of memory, and to every HTTP connection. A client with floors [is refused a whole slot](../docs/use/hedging.md). Only the proxy's case is a known issue.
- A scan has no option, and yet [waits in a region that is cut off, and is exempt from promise 8](../docs/reference/protocol.md#scans). The contract demands that it has every acknowledged item, and excepts it from neither promise.
- A shard [refuses a purge beyond 16,384 unfinished ones](../docs/use/deleting.md). The contract has no such limit.
- A saved cache in a folder of a container's host [outlives the deadline for purged data](../docs/use/deleting.md#when-the-bytes-are-gone), until a node next runs with that folder.
- An undo that is interrupted can [leave a link of an id that was purged just then](../docs/operate/backups.md#undoing), until it is run again.
- With `--forget-after`, a shard can be left with two voters, and then [takes no writes while one is down](../docs/operate/runbook.md#forgotten-nodes), even if the forgotten leader has returned.
- The chart's stand-ins [let two leaders be evicted together](../docs/operate/install.md) for about five seconds.

## On starved hosts in five regions

These come from [one run on 534 cores](large-leaders.md#five-regions-on-534-cores), at 8bc01bd3. None has been reproduced on one machine, so none has a test.

- **Followers answered `OVERLOADED` for over 30 s with no fault in their region**, at 252,000 renders a second, and `liana verify` found [convergence violated](../docs/results/machines/scarce-servers/8bc01bd3/verify-4200.txt) 4,731 times. The five cases that it printed were refusals, and no read was stale for over a second.
  In São Paulo two leaders lost 60% of their time, and the third had 3.7 idle cores and a disk at a quarter of its limit. The followers shed 2.5 million reads as `misses`. With three leaders, a third of the shards have both copies on the starved two.
- **Those followers refused writes too**, 55,000 in two regions. One probe's writes paused for 31 s, although no write found its shard without a primary.
- Stops of one machine have since reproduced [shedding for stolen time](bugs/stolen-time-sheds-renders.md), and [for another leader](bugs/slow-leader-sheds-for-all.md), and both are fixed. No run on such hosts has shown whether that was all. A leader that lacks the time for its own shards is still shed, as it should be.
- Once `liana status` showed three shards without a primary before any fault, while [the controller was swinging](bugs/slow-machines-swing.md).

## Scripts that fail on contended cores

### `blocking_clients_slow_down.py`

The script times 1, 2, 4, 8 and 16 blocking clients for 2 s each, and fails if a doubling leaves under 0.9 of the rate. It failed in each of three runs of all the reproductions:

| Commit | Load average, on 32 cores | The step that failed, in commands a second |
|---|---|---|
| 59ea7688 | 50 to 130 | 1,066 writes with two clients, and 696 with four |
| 13c6edfe | About 200 | 7,571 misses with one client, and 3,618 with two |
| 2acc6a22 | 200 to 340 | 19 writes with one client, 2 with two, 3 with four, and then 307 with eight |

It held twice by itself on earlier commits, at loads of 14 to 90, and has not run on an idle machine. Its limits are unchanged.

The first step of the misses was then timed alone, on three busy cores at loads of 190 to 640. Each start had a new cluster, and the builds and the order of the two measurements alternated. Rates and costs are medians, and the CPU time includes the clients'.

| Placement | Build | Starts under 0.9 | Worst ratio | Misses a second, one and two clients | CPU for a miss, one and two clients |
|---|---|---|---|---|---|
| Left to the kernel | 2acc6a22 | 5 of 40 | 0.51 | 4,800 and 6,700 | 68 and 59 µs |
| | d155d02d | 10 of 40 | 0.24 | 4,400 and 5,200 | 85 and 79 µs |
| All on one core | 2acc6a22 | 2 of 12 | 0.50 | 5,500 and 6,900 | 67 and 61 µs |
| | d155d02d | 1 of 12 | 0.66 | 3,200 and 4,200 | 101 and 79 µs |
| Clients, follower and leader on a core each | 2acc6a22 | 0 of 12 | 1.17 | 830 and 1,200 | 263 and 203 µs |
| | d155d02d | 0 of 12 | 1.04 | 540 and 900 | 346 and 249 µs |

- The rate follows the CPU time that the kernel grants, with a correlation of at least 0.92 in each row. One client alone got from 651 to 10,324 misses a second, where the script allows a fall of a tenth.
- A miss costs about four times the CPU when its processes are on different cores. In the two worst unpinned starts of 2acc6a22 the cost rose by more than half, which fits a move to another core. The cores were not recorded.
- The original defect, loops that slept for 6 to 9 ms, did not show. Unpinned, no start of 2acc6a22 had a median miss over 0.22 ms.
- Whether this release suffers more is open. At a load of 140, 15 of 34 starts of 13c6edfe were under 0.9, and 2 of 34 of d155d02d: the reverse of the table. The suspect was 1ee1549c, which answers misses on the leader's worker. No build without it was timed.
- The failures of the writes are untraced. Other programs were syncing to the same disk.

There is no expected failure, since no placement failed reliably. The next step is to alternate both builds on an idle machine, and then beside a constant load.

### Others, at 2acc6a22

No script was changed.

- `noisy_neighbour.py` allows 5% of another client's misses to take over 100 ms. It failed in four of six runs, at loads of about 230 to 400, with up to 11% late beside the merges and 23% beside the crawler. No read was refused.
  Four of the runs were made beside 13c6edfe while the load fell from 320 to 170. 2acc6a22 failed in the first two, and 13c6edfe in the first.
- `accept_stalls_others.py` found stalls near connection 788 in all three of its servers, at a load over 200. The table of open files does not double there, and stalls were frequent everywhere. It held in a second run.
- `maxage_after_pause_is_stale.py` gave no verdict in two runs, because it could not pause the follower in the middle of an iteration. The follower had nearly always read all 500 sockets before the script ran again, as had that of 13c6edfe. A copy that keeps the two on different cores held.
- `stale_bookkeeping_undoes_later_writes.py` gave no verdict once, because no purge came back. They may have finished before the kill, which was not checked. It held in a second run.
- Five scripts of restored and retired regions timed out in their set-up while the load rose to 600. The nodes' logs were not kept. Each held in a second run, at about 230.

## Gaps in the tests

- The stories that were ported from format 11 (`inquiries`, much of `outbox_numbers`, `pipelines` and `placements`) and `a_former_sole_voter_that_knows_of_no_outsider_…` run only in format 13, although the outbox of format 12 differs.
- No planted defect sends a message of format 13 to a node of format 12, and none drops a command that is within its `TIMEOUT`. No seed uses `TIMEOUT`, or stops a seat with a signal.
- `follow::faults::a_position_is_confirmed_only_once_liana_has_saved_it` failed once, with eight tests on three cores. It was not traced.
- Fourteen stories turn off the signs of lost time, which a server cannot do, so that they reach the rules behind those signs.
- `stale_bookkeeping_undoes_later_writes.py` would pass without testing anything if a compaction came before it names its first table.
- No story of [lost blocks](lost-blocks.md) ends in an audit, and only the first is tried against *lost-block-passes-for-new*.
- The simulator's list of the messages that format 11 lacks is kept by hand. It does not look into a proposal's command.
- The controller runs in one simulator seed in 50, and `make test` runs only a few seeds of `--fleet`.

## The controller

- On real hosts, [few of the machines that lose a third of their CPU count as slow](where-the-time-goes.md#what-stands-in-the-way).
- On real machines, followers [shed renders while shards were copied off starved leaders](where-the-time-goes.md#the-answer-to-the-first-question), in two trials of four. d8c3579b shed none, and nor did one trial with balancing paused. [Starved leaders no longer send those copies](bugs/slow-machines-swing.md#the-copies), but that has not been timed.
- `liana-sim --controller --seeds 331` once got an unexpected `TRIMMED`. The model then lacked the feed's marks, which 1029436b corrected, and that may be why. It was not reproduced: at 5aa9ec09 the seed fails for endless moves, and with the trial of ebaa326e it passes, with or without that correction.
- A `liana dev` of 140 nodes once did not become ready in 150 s, at a load average of about 200. Leaders accepted 1,600 connections a second, whose diallers had already hung up. The relay's backlog may have been longer than the handshake's timeout.
