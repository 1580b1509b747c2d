# Independent audits of the promises

This entry records each audit in order, and each review of the tests that had changed. The server was changing throughout, so every figure belongs to the commit that is named beside it.

In the tables, *kept* means that no violation was found. *Stale after a heal* is the longest time for which a follower served stale data after a fault had ended. A *recorder* is the auditor's own client, which records everything that it sends and receives, and
a *checker* then compares that record with the promises. A *far* replica is in another region than the follower.

## The first audit

`liana verify` passed, but it [tolerates some things](../docs/operate/verify.md#what-the-checker-tolerates), and it had run on few cluster configs. So an auditor listed the promises afresh from the specification and `docs/`, and attacked them with throwaway Python clients. Those clients recorded what they
sent and received, and tolerated nothing: 5 s meant 5 s. The auditor read the server's code only after something had failed. We did not keep the scripts, but each bug left a test.

The first pass began at c15bcd2, and found [three bugs](bugs-found.md#bugs-that-the-audit-found). The figures here are from the repeat at fb4cd6e, after the fixes.

### Under faults

Leaders and regions were killed, paused, isolated, partitioned in one direction or in two steps, and brought back with empty or old disks. The six cluster configs had one to four regions, both `--survive` modes, one to three leaders, one or two copies, up to 300 shards, up to four
threads, caches down to 1 KiB, and round trips of up to 400 ms.

| Promise | Check | Cases | Verdict |
|---|---|---|---|
| 1 Saved; refused writes never appear | Values that were read, compared with the writes; links read back after a failover in mid-pipeline | 425,000 writes; 450,000 links | kept |
| 2 Your own writes | A token at another follower; tokens in a partitioned region | 34,000 | kept |
| 3 One order, 5 count and range | Every kind of list read, on hot lists of up to 30,000 links, replayed against the write order | 821,000 | kept |
| 4 Convergence | With no fault, in five regions | 600 | kept: 0.19 s at most |
| | After each heal, also after 400 MB were missed or a disk was wiped | 47 heals | kept: stale for 2.7 s at most |
| 6 Writes resume | The first acknowledgment, for each shard from each region | each loss that the cluster config should survive | kept: 3.7 s at most, and 4.8 s with round trips of 400 ms |
| 7 Reads outlive the WAN | Cold reads on new connections, also just after a restart, pause or heal | 24 sequences | **broken at first**, now kept |
| 8 No going back | Each connection's versions | 1,066,000 | kept |
| `FRESH`, `MAXAGE` | Compared with the acknowledgments, with no tolerance for clocks | 28,000 | kept |
| `ONCE` | Retried through faults; and after 297 s, a kill and a restart | 7,700; 150 | kept |
| Inverse links | Written concurrently from both ends while the far home region is down; compared 5 s after the heal | 57,600 | kept |
| `LINK.DEFINE` | Used in a random region at once, through faults | 680 | kept |
| A pipeline's order | 300,000 writes across a failover | 3 failovers | kept |
| An answer in 5 s | Every command of the six runs | | kept, but see below |

`liana verify --require-all --seconds 390` went through all of its scenarios, on a graph of 20,000 users with 1 MiB caches:

| `--survive` | Seed | Faults | Reads | Writes | Verdicts | Longest failover | Stale after a heal |
|---|---|---|---|---|---|---|---|
| `region`, five regions | 201 | 34 | 3,398,902 | 110,291 | 23 kept, none violated or untested | 3.3 s | 2.5 s |
| `node`, two regions | 202 | 35 | 1,038,760 | 80,065 | the same | 2.9 s | 1.9 s |

After one more fix to the server, the auditor repeated both runs at 8e6ec67, along with two of the six cluster configs and the checks of inverse links and of a pipeline's order. The verdicts were the same.

After the last fixes, both runs were made once more at 1d6f226, with new seeds, 3,000 users and one thread for each node:

| `--survive` | Seed | Faults | Reads | Writes | Verdicts | Longest failover | Stale after a heal |
|---|---|---|---|---|---|---|---|
| `region`, five regions | 7301 | 41 | 3,422,679 | 110,617 | 23 kept, none violated or untested | 3.1 s | 2.4 s |
| `node`, two regions | 7302 | 31 | 1,077,692 | 87,142 | the same | 2.7 s | 0.4 s |

The slowest answer took 4.65 s. With `--survive nothing` in two regions, each shard has a single voter. Those voters were killed and restarted 102 times in 150 s, under 64 writers (seed 7303). Five seconds later, all four followers had each of the 85,656 acknowledged writes and none of the 357
refused ones, and they agreed on the 2,632 writes with unknown outcomes. `liana check` found no difference in any of the three clusters.

Killing a process does not lose its unsynced writes, so these runs cannot reach the bug after a power cut that 1d6f226 fixed. Only the simulator covers that. The runs also did not try wrong clocks, or `LINK.DEFINE` under faults. Later commits had [a second audit](#the-second-audit).

### With no fault

- Pipelines of 100,000 writes or cold reads across regions, and a million links to one list, were answered in order with no error.
- `/metrics` counted one read for each item, one store read for 51 readers of a cold item, and no store read for a hit.
- `liana dev` stopped in 0.1 s on either signal, and resumed with its data in 3 s.
- The auditor tried 73 command lines, most of them invalid. None that was refused changed anything. At first, an absurd `--memory` aborted the process.
- Import, export, backup, and restore into another cluster config all gave the same rows, and a damaged backup was refused.

Some things were checked only in the first pass. SIGTERM, adding and removing a leader, and draining a region caused no failed command, and five regions on two cores kept every promise.

### The limits that it found

- With round trips of 500 to 600 ms, a failover took up to 5.6 s. That broke promise 6, and [has since been fixed](order-of-writes.md#how-soon-writes-resume).
- 50,000 pipelined `FRESH` reads in a partitioned region took 9.4 s to fail, since the reads after the first 32,768 wait in the socket.
- Of 200 pipelined cold reads of 1 MiB, 78 got `OVERLOADED` at the limit of `--max-replies`, though the client was reading its replies.
- Of 100 pipelined reads by offset into a list of a million links, 22 got `OVERLOADED`. So did most of 70,000 pipelined `LINK.DEFINE`s.
- Links beyond a long list's cached head are read from the store each time.
- A `READ` is not a snapshot. With a 1 KiB cache, the auditor read both lists of a `LINK.RETYPE` together. In 1 of 12,400 such reads the link was in both lists, because they were read at different moments. The promises allow that, and `docs/reference/protocol.md` now says so.

One alarm was caused by the audit itself. It saw answers of 5.1 s, while its recorder stalled for 0.9 s. A second process beside it saw 4.67 s at most, and with the recorder's garbage collector off, the same run had no late answer.

## The second audit

By now we had added priorities, `SLOTS`, subscriptions, new queues for writes, and a leader's graceful shutdown. The auditor listed the promises afresh, and recorded with stock Go and Python clients. The last change to the server that was audited is b6c9abe. To show that the recorder can fail, it was
run against a server with the defect *unsubscribed-stays-cached* planted, and it reported 111,597 stale reads.

`liana verify --require-all` ran beside 3,000 routed renders a second, with 1 MiB caches. It judged the eight promises of that time, `FRESH`, `MAXAGE`, `ONCE`, `IFVERSION`, inverses, new ids, a pipeline's order and the 5 s for an answer. In every run 23 checks were kept, and none was violated or
untested. No render got a wrong answer, the slowest answer took 4.65 s, and `liana check` found no difference.

| Commit | `--survive` | Seed | Seconds | Faults | Reads | Writes | Longest failover | Stale after a heal |
|---|---|---|---|---|---|---|---|---|
| b6c9abe | `region`, five regions | 8104 | 390 | 39 | 3,339,221 | 109,874 | 3.1 s | 2.2 s |
| b6c9abe | `node`, two regions | 8105 | 390 | 33 | 1,023,278 | 83,483 | 2.5 s | 1.3 s |
| 1af35a0 | `region`, five regions | 8101 | 390 | 32 | 3,505,612 | 110,961 | 3.6 s | 2.2 s |
| 1af35a0 | `node`, two regions | 8102 | 390 | 32 | 1,022,496 | 77,729 | 2.3 s | 1.3 s |
| 1af35a0 | `region`, 300 shards, 15 followers | 8103 | 300 | 26 | 3,012,557 | 83,567 | 3.1 s | 1.5 s |

The auditor recorded separately what `liana verify` does not cover, at 1af35a0. The rows with a star were repeated at b6c9abe, and give the figures of that repeat.

| Promise | Check | Cases | Verdict |
|---|---|---|---|
| A shed write never appears; answers stay right, and come in 5 s * | 400,000 renders a second offered to one or two cores, routed and not, beside `liana verify` | 130,000 refused writes, 48,000 of them to ids that nothing else wrote | kept |
| The lowest priorities go first * | The share refused in each quarter of the range of priorities | 163,000 in each of two runs | kept: 52, 47, 39 and 21%; routed, 65, 64, 63 and 44% |
| 99% of writes are visible in 1 s, also in that flood * | `liana verify` | 7 runs in all | **broken in one**; see below |
| A long pipeline is served completely * | 100,000 writes, or cold reads, plain or `FRESH`, also with the region's leader down | 600,000 | kept |
| | 100,000 `READ`s of ten cold items | | **47% were shed**; `docs/reference/protocol.md` now says so |
| A connection's writes keep their order | Bursts of 25 to one item, through kills, SIGTERMs, pauses, partitions and isolations, in both `--survive` modes | 1,681,000 pairs | kept |
| A node stops within 5 s of SIGTERM | Under 3,000 writes a second from each region | | kept: 2.0 s at most. Up to 50 writes ended `UNKNOWN`, and none was refused |
| 4 and 8, where followers unsubscribe from items * | 7 or 16 routed followers a region, with 64 KiB each, that die and return; also 54 nodes and 300 shards | 1.7 million reads a run | kept: stale for 1.4 s at most |
| 4, after a region is partitioned for 30 s | 12,000 writes a second; at b711cac also 25,000 of 1 KB, in five regions | 2 heals each | kept: 2.7 s, and 3.2 s |
| 4, serving fully within 30 s * | A nearly idle follower, after its leader was paused | | **broken**, for 35 s; [fixed](bugs-found.md#an-idle-follower-went-on-shedding-long-after-a-stall) by b6c9abe |
| An import keeps the file's order | 1.2 million rows on 89,875 links, through a kill, a SIGTERM and a partition; both directions exported | | kept |
| `SLOTS`, the routing examples, `PRIORITY`'s range | Nine followers agree and cover each slot once; a priority does not make a `ONCE` write different | | kept |

**The flood that delayed writes.** At b711cac, with nine nodes and the relay on two cores and no routing, 36 of 3,055 writes were missing in other regions for 1.0 to 1.8 s. The worst delays came in the seconds before commands with no priority are shed. The relay, which
simulates the WAN, was starved of CPU too, and with a core of its own the worst delay was 0.6 s. But two later runs with a starved relay gave 0.9 and 0.5 s, so the audit did not prove the cause. We [found the cause later](changes-under-a-flood.md), and it was not the relay.

**This audit did not try** power cuts, wrong clocks, TLS, reconfiguration, or the retries of our own clients.

### Tests that changed since d5335a3

`liana verify` did not change, and no test was weakened.

| Commit | Change | Verdict |
|---|---|---|
| 0a2caba | The simulator excuses a follower that has no link types, once the catalog's last copy is lost | The check was wrong: seed 503009 required types that no node could supply. In 10,000 seeds the excuse applied once, to a follower that lacked the types before the loss. Its writes of objects must still resume in 5 s. |
| 0625c7b | A simulated leader with deferred work gets an iteration after 5 ms | This matches the real node, and no check changed. |
| 4735dca | Each seed picks how early followers unsubscribe | No check changed. Seeds never pick the real grace period of 1 s, but the recordings above used it. |
| 79233d8, 4735dca, 58820cf | The planted defects *overtaken-write-resent*, *fill-ahead-of-watermark*, *subscription-not-recorded* and *ack-from-old-disk* were rewritten | They are the same defects, and seeds 182, 4, 0 and 17 catch them. |
| 33844ab | The unit test of shedding was replaced | Five tests of the new design cover its cases of a burst, a flood and normal load. |
| 9e1e33e, b8d8930, 570eeaa | The simulator follows new interfaces | The changes are mechanical. |
| 15b7e44, f4313fc, f3b675e, 6ee4b69, 746bd5b, 657ed48, 408d902 | New tests | Nothing was replaced. The eight new planted defects, together with those of 4735dca, are all caught. |

## The third audit

By now we had added tickets, and fixed the delay of changes under a flood. The auditor listed the promises afresh, and recorded at 27cdbdd and 5ed8bf1. No run found a violation. `liana verify --require-all` ran beside 3,000 routed renders a second, with 1 MiB caches. In each run 23 checks were kept and none was
untested. No render was wrong, the slowest answer took 4.65 s, and `liana check` found no difference.

| Commit | `--survive` | Seed | Seconds | Faults | Reads | Writes | Longest failover | Stale after a heal |
|---|---|---|---|---|---|---|---|---|
| 5ed8bf1 | `region`, five regions | 9304 | 330 | 29 | 2,811,287 | 91,103 | 3.1 s | 2.0 s |
| 5ed8bf1 | `node`, two regions | 9305 | 330 | 30 | 881,168 | 71,856 | 2.4 s | 1.3 s |
| 27cdbdd | `region`, five regions | 9301 | 390 | 34 | 3,281,526 | 107,231 | 3.2 s | 1.9 s |
| 27cdbdd | `node`, two regions | 9302 | 390 | 38 | 991,082 | 80,826 | 2.4 s | 1.3 s |
| 27cdbdd | `region`, three regions, two copies | 9303 | 390 | 39 | 1,594,363 | 78,262 | 4.0 s | 1.2 s |

`liana verify` did not use tickets then, so a recorder on raw sockets covered them, in 15 runs (two of them at 5ed8bf1). Those runs had 96 kills, SIGTERMs, pauses, partitions and isolations, in both `--survive` modes, and six floods. Its checker caught all 13 false records that were planted in a history.

| Promise | Cases | Verdict |
|---|---|---|
| With tickets: exactly one push for each ticket, also after `QUIT` or SIGTERM | 8.9 million | kept |
| An answer in 5 s | 12.9 million | kept: 4.66 s at most |
| 1 and 3, a read is the state at its version; a refused write never appears | 11.7 million; 58,000 | kept |
| 2 by connection (with the write still unanswered); by token | 1.3 million (593,000); 168,000 | kept |
| 5; 8 | 2.4 million; 8.7 million | kept |
| `FRESH`; `MAXAGE`; `ONCE`; the order of a connection's writes | 1.5 million; 1.4 million; 130,000; 316,000 | kept |
| 4, with 400,000 renders a second offered to two cores | 5 runs, 11,067 writes | kept: 99% in 0.31 s, and all in 0.63 s |
| `SLOTS`, as followers come and go | 7 changes | kept: all agree, and no other follower's slot moves |
| `LINK.TYPES` at a follower that has just started | 24 starts | kept: the complete list, or `UNAVAILABLE` if the follower is partitioned |
| `OBJ.MERGE`, against a model of RFC 7396 | 12,000, nested up to 59 deep | kept. A patch over 64 deep is `ERR`, which the docs had not said |

**Tests that changed since effaf1b.** None was weakened, and all 33 planted defects are still caught. `liana verify` now judges every item of a reply, and excuses a removed follower only if `TOPOLOGY` no longer names it.

**`overload.sh` was an easier trial** than the overload in `faults.sh`, and so could not replace it. On the same eight cores, the first kept 123 and 138% of the highest rate, and the second kept 57 and 46%. The servers in the first were saturated, and did shed. But its search for the highest rate had stopped at 62,000 renders a second, and they then
served 86,000 on time. So its "twice the highest rate" was under one and a half times what they can carry.

**This audit did not try** power cuts, wrong clocks, TLS, HTTP, tickets through lost disks or reconfiguration, or our own clients.

## The fourth audit

The auditor listed the promises afresh, and recorded at 7256b64. We fixed what that found, and part of the audit was repeated at 93e05b6. No run lost a write or gave a wrong answer. `liana verify --require-all` ran for 390 s beside a load of renders, with tiny caches. No check was violated or untested, no
render was wrong, and the slowest answer took 4.81 s.

| Commit | `--survive` | Seed | Faults | Reads | Writes | Longest failover | Stale after a heal |
|---|---|---|---|---|---|---|---|
| 7256b64 | `region` | 1701 | 33 | 3,386,806 | 106,515 | 3.2 s | 2.2 s |
| | `region`, 55 nodes, tickets | 1702 | 35 | 3,925,705 | 98,601 | 3.3 s | 2.0 s |
| | `node` | 1703 | 37 | 998,547 | 83,270 | 2.3 s | 1.4 s |
| | `node`, tickets | 1704 | 34 | 1,013,918 | 84,584 | 2.4 s | 0.6 s |
| | `region`, nine nodes on one core, tickets; this seed had once failed | 1405 | 34 | 1,073,131 | 58,231 | 2.8 s | 2.0 s |
| 93e05b6 | `region` | 1721 | 34 | 3,293,237 | 108,093 | 3.1 s | 2.1 s |
| | `region`, 55 nodes, tickets | 1722 | 38 | 3,920,674 | 98,542 | 3.3 s | 1.9 s |
| | `node` | 1723 | 39 | 1,009,199 | 81,653 | 2.3 s | 1.3 s |
| | `node`, tickets | 1724 | 34 | 993,372 | 80,138 | 2.3 s | 1.3 s |

The trials that had once failed ran unchanged, once each, at 7256b64, under the recorder on raw sockets. All passed. No two heavy loads ran together, but lighter clusters shared the disk with the first four trials.

| Trial | Stale after a heal | For how long after the heal plain reads were shed |
|---|---|---|
| 55 nodes, 20,000 small writes a second; two regions killed, twice | 0.3 s | none |
| A region healed and partitioned again, six times within 4 s | 1.3 s | none |
| 55 nodes, 3,500 writes a second of 2 KB; partitions, and everything killed | 2.9 s | none |
| 55 nodes on six cores, 6,000 writes a second of 3 KB; two regions killed, and later partitioned | 3.2 s | 9.1 s |
| The same load on 15 nodes and four cores | 3.2 s, and 4.2 s for later writes | **18 s, when its load ended** |
| That again with 40 s more load, as a new trial, since the first ended too soon to show shedding for 30 s | 3.3 s | 20.4 s |
| 55 nodes; two regions return to a quiet cluster | 0.1 s | none |

On four cores the healthy regions shed reads too, and for some seconds most writes failed. In the three runs on few cores, `liana check` did not finish in the minute that it was given.

Eight new trials attacked [the latest changes](serving-stale-data.md), all but one with caches of 64 KiB. They included a region that was partitioned while it streamed from a far replica, restarts during a partition, two regions partitioned from the rest together, a second partition after 0.3 to 3 s, two copies, and a second partition while snapshots were arriving. Four were repeated at 93e05b6.
With false records planted in one reply of 500, the checker reported fifteen kinds of violation.

| Promise | At 7256b64 | At 93e05b6 |
|---|---|---|
| 2 by connection; 8, tokens and `FRESH` | kept: 350,000; 2.4 million | kept: 96,000; 1.1 million |
| 7, on connections opened during the partition, in those four trials | kept: 204,515 | kept: 204,468 |
| 7, an older connection's first read of an item | **6,429 of 47,761 refused**, nearly all in the trial with the busiest connections | **35 of 46,900 refused** |
| 7, items that the connection had not seen in their changed state, in that trial | **10,826 of 50,394 refused** | **1,562 of 50,434**; all but 34 were items that it had seen absent |
| 7 over HTTP, in a partition that follows a stream from a far replica; each refusal takes 4.65 s | 27 of 75 refused in one partition, and 6 of 10 in the worst | 26 of 73, and 7 of 9 |
| 7 with two copies, when the copy that still runs is the older one | **287 first reads refused** | not run |
| HTTP readers see their follower's writes | kept in a million, but **not once the follower restarts** in a partition | the same; the document now says so |
| An answer in 5 s | **5.4 s**, in a partition, behind 16 MiB of unanswered writes; `docs/reference/promises.md` lists that as an exception | not run |
| `--client-memory 32MiB`, with 2,000 stalled HTTP bodies of 250 KiB | **836 MiB** | 188 MiB |

**Tests that changed since 5fd6bf8.** None was weakened. The test of unfinished HTTP bodies now sends its two bodies one after the other, and requires both statuses. The test of a follower's lag no longer passes on `None`.
The story of an evicted item gained a reader, and *hit-not-recorded* and *miss-not-recorded* are still the same defects. The other tests are new.

**This audit did not try** power cuts, wrong clocks, TLS, reconfiguration, backups or our own clients. The author of the fixes ran three heavy trials at 93e05b6, once each, and they passed.

## The fifth audit

An auditor wrote a new recorder, whose checker caught all 34 false records that were planted. At 5e8d6cf it found that [new connections were refused reads in a partition](partition-after-a-fault.md). After the fixes, 16 trials ran at 53c1cd9, and
eleven of them ran again at 430e1e8. None lost a write, and no read was wrong or older than what its connection had seen. Only promise 7 was broken. Failovers took up to 4.1 s, caches were stale for up to
3.4 s after a heal, and the slowest answer took 4.7 s. The two heavy trials were rebuilt from their descriptions, with lighter reads, and kept every promise.

| Refusals of an item's first read, on a connection that was opened during the partition | 5e8d6cf | 53c1cd9 | 430e1e8 |
|---|---|---|---|
| After a stream from a far replica, reading long lists | **478 of 60,090** | **1 of 58,520** | 0 of 57,001 |
| After heavy packet loss | **182 of 65,401** | 0 of 66,769 | 0 of 65,012 |
| The region's leader restarts | **8** | 0 of 104,971 | 0 of 103,149 |
| Pairs of regions, two of them with 30% packet loss between them | **1,062 of 161,677** | **409 of 162,438** | **449 of 159,215** |
| The leader comes back with an old or empty disk, in half of the partitions | not run | **1,434 of 25,532** | not run |

The fall in the fourth row overstates the gain, because refusals now come later, and those that come after the heal are not judged. Older connections and HTTP were still refused, [as the documents describe](../docs/reference/fault-model.md#survived).

`liana verify --require-all` ran for 390 s at 430e1e8, beside 1,000 renders a second. Every check was kept, and no render was wrong.

| `--survive` | Seed | Faults | Reads | Writes | Longest failover | Stale after a heal |
|---|---|---|---|---|---|---|
| `region` | 1801 | 34 | 3,016,983 | 105,384 | 3.0 s | 2.3 s |
| `region`, 55 nodes, tickets | 1802 | 32 | 17,196,727 | 216,183 | 3.4 s | 2.2 s |
| `node` | 1803 | 34 | 922,209 | 76,296 | 2.3 s | 1.4 s |
| `node`, tickets | 1804 | 31 | 938,039 | 74,694 | 2.4 s | 1.3 s |

At 53c1cd9, the second of those runs had **failed** its two checks of the 5 s, because [the recorder stalled](bugs-found.md#the-recorder-made-answers-seem-late). The recorder's longest pause is now 0.05 s. The passing run was not an exact replay. After a disk is corrupted,
the same seed may inject faults into other nodes, probably because the files that it finds on that disk differ.

**Tests that changed.** The simulator's new trial had been weakened while it was being written, and its full strength has been restored. No other test was weakened. All 39 planted defects were caught at 53c1cd9.

**This audit did not try** real power cuts, wrong clocks, two copies, TLS, reconfiguration, or writes over HTTP.

## Tests that changed since 6fd6d29

A reviewer who had written none of the changes read every difference in the tests that existed before promise 9 and [the single rule for choosing a source](source-selection-rule.md). The names of test files are those of that time.

| Change | Verdict |
|---|---|
| The simulator, one story and `liana verify` now require a refusal after a restart in a partition | The old requirement was wrong. But the simulator accepted as proof of staleness whatever a replica had told *any* follower, even after the restart. **Tightened:** a follower in the replica's own region must have known it before the restart. *answer-before-catching-up* and *any-reminder-is-proof* fail the stories. |
| The simulator's checker of replicas follows histories | **Weakened, and now restored.** It skipped a replica with no history or an earlier one, and accepted any later history. A replica with no history must now be empty, and only an operator's recovery may change the history. |
| A story of membership changes (`regrouping.rs`) waited 3 s before its writes | **Reverted.** The story passes without the wait. Both forms catch *campaign-before-applying* and *commit-not-inferred*. |
| `detours.rs` became `fallback.rs` | No assertion changed, but **the story of a shed read could no longer fail** for that reason, because the new code sheds none of its 600 reads. A new story sends 20,000, asserts that some were shed, and catches *shed-miss-not-resent*. The old story stays, under a name that says what it tests. |
| The planted defects *unnoted-detour*, *unnoted-fill* and *dropped-consult* are gone | Their replacements did not cover the path of a miss. *miss-ignores-seen-versions* is new, and three stories catch it. |
| The unit tests of probes, offers, lag and held reads were removed with their code | They were obsolete, but three behaviors had no test in the new design, and now have one. One behavior differs. The old follower left a replica that falsely said it was current after 1.6 s, and the new one waits until the replica stops saying so, which takes up to 1.9 s. |
| `suspense.rs` became `restarts.rs` | One story is unchanged. The other is the case in the first row, and a new story still requires its 12,000 answers from a follower that restarts alone. |
| The random faults do not wipe a second voter while the first has an empty, full disk | The scenario was wrong: it wiped a majority, which promise 1 does not cover. `--damage` now does that on purpose. |
| The model's links, the cases that the clients excuse, and the scenarios' shared code | As strict. Only the damage scenarios turn on the excuses, and the ordinary seeds draw the same random numbers. |
| `liana verify`: `OVERLOADED` after a heal, and partitions after other faults | Stricter. A partition of an otherwise healthy cluster is judged as before, and the two new scenarios come last in the list. |
| A standalone server with damage refuses the damaged shards, instead of refusing to start | Promise 9 asks for that. Each object must now be either right or refused, even through a restart. |
| `a_new_disk_that_takes_no_writes`, and the monitoring tests | They follow new messages and alerts, and require more. |
| `lose_unsynced` matches a sync by the file's name | The old form was wrong: it emptied synced files whose folder had been renamed. Two files with the same name still share their syncs, as they did before. |
| `limits.rs`, the fuzzers, the clients' tests and the other process tests | They gained cases, or a call of `liana bootstrap`. |

### The changes for speed, and the last fixes

A second reviewer, who had also written none of them, read the later changes up to 09795ba. This review was only by reading. It checked that the planted defects still applied to the code, but did not run them.

| Change | Verdict |
|---|---|
| The model follows [the outbox's new numbering](outbox.md) | As strict. It numbers the inverse writes itself, and lets a destination skip only numbers that were never issued to it. So if the outbox drops a write too early, the model still expects it. |
| The simulator and the fuzzers run several workers and cache partitions | Stricter. The checker of replicas and the audit visit every worker's store, and workers run out of step. |
| Each seed picks the workers, the log's limits and the prefetch settings | The new settings have a random number generator of their own, so each seed keeps its cluster and its earlier settings. The course of a run differs, so a seed that once failed no longer replays its failure. |
| `stories/damage.rs` sums its counters over workers | One story is as strict, and the other now also requires that exactly one replica was found damaged. |
| The simulated storage engine salvages the store when a bad block covers its report of damage | **This is true of the real engine only at startup.** It reads its reports then, and salvages if it cannot. Its test damages the list of unreadable ranges, which the same code reads. A repair while it is running does not salvage. See below. |
| The damage trials' scripted operator recovers again if a shard is lost during its writes | Unchanged where a majority was undamaged, except that a lost shard now fails the trial at once. Elsewhere it is **laxer, because the old requirement was wrong**: the scrub may find damage at any time. `liana status` must name each loss, each recovery may lose only what it announced, and the writes must succeed within ten rounds of checking the cluster and recovering it. Nothing checks that new damage caused the further loss. An interrupted write may be visible or not. |
| That operator waits for a leader that is repairing its store | As strict. It repeats only a command that changed nothing, for a limited time, and never passes `--ignore-unreachable`. |
| *ack-without-majority*, *unanimity-of-empty-voters*, *seen-versions-pruned-early*, *ignored-token*, *inherited-outbox-not-sent*, *write-not-recorded* | Each plants the same defect in the new code. |
| The unit tests of the pacer and of a follower's spacing are gone | They were obsolete. The coalescer's tests cover what remains: a follower whose clients mostly block holds nothing, and nothing is held for long. |
| The unit test of a leader's time for its backlog is gone | Its rule of 50 ms was removed with the code. The backlog's share of time and the limit on it had no test, and now have one in `leader/backlog.rs`. |
| The write queue's tests moved, and other tests follow new interfaces | No assertion changed. |

Three of the simulator's checks changed after that. A third reviewer, who had written none of them, read each.

| Change | Verdict |
|---|---|
| f347b2f waits up to 700 ms for a moving shard's handover before it reads the status | The old check was wrong, since nothing promises a primary during a handover. The wait applies only to an intact, moving shard whose replicas are all current, and the requirement is the same. |
| 3fab517 compares the nonce that the next entry follows | As strict. It gives the old answer for an entry with data, and now also recognizes a fork at an empty entry. |
| 4b2b165 accepts a refusal in a region that is partitioned just after another fault | The old check was wrong: it required an answer that promise 8 forbids. Only promise 7's own exception passes, item by item, and a planted refusal of every miss still fails. |

**The simulator could no longer show one gap.** A repair in a running node may list an unreadable range that covers the engine's report of a rollback. A worker that opens later then treats the report
as absent, so its replicas start as if from an old disk, and not as rebuilding. That needs a rollback, and also a bad block that ends just before the reports' keys in an older table of the log.
The reviewer traced this in the code. It has since been [reproduced and fixed](bugs-found.md#a-repair-could-hide-a-report-of-a-rollback).

## Tests that changed since 2d1aa9d

A reviewer who had written none of the changes read every difference in the existing tests and checkers, and planted a defect wherever reading left a question open.

| Change | Verdict |
|---|---|
| `MemoryEngine::is_damaged` counts a bad block until its deletion is synced (damage seed 55399) | The scenario was wrong: it damaged a majority where it had promised to leave one intact. The check of repairs uses the same function, and is now stricter. |
| The stories' `recover_all` leaves alone the forks that nothing exposed | **Weakened, and now restored.** It excused every answer of any shard that had forked and was not reported as lost. Such a shard must now hold no item, and may not be the shard that the story is about. |
| A forked shard's replica need not reach the end of the abandoned log to count as caught up | As strict. The old comparison passed only because empty entries made every fork grow longer than the abandoned log. |
| The checker of replicas accepts the new winner of a term that was won again, and reads the term of a truncated entry | As strict. Both matter only where a scenario allows a fork, and anywhere else a second primary still fails at once. |
| The story of a leader that loses power in a partition repeats its power cut | As strict. It repeats only until the leader has lost something, fails if that never happens, and still catches *no-reminder*. |
| `fault_injection.c` records a log's write position instead of its length | As strict. The length would count the padding as synced, and so would keep unsynced writes. |
| After a fallback, a story and a process test expect the newer cached value instead of a refusal | Stricter. The story still requires the refusal of a deleted object, and catches *hit-ignores-seen-versions*. |
| The story of a shed miss has a huge window, and the story of large replays breaks every connection | As strict. The first still catches *shed-miss-not-resent*, and the second no longer depends on chance. |
| The unit tests of shedding, the client's window, memory and routing, and the clients' own tests | They follow new interfaces and the new slots, with the same limits. The test of how memory is divided starts at 256 MiB instead of 200. |
| The random damage test, the power trials, the fuzzers and `liana verify` | They gained cases, and the old seeds draw the same random numbers. `verify` does not hold its new hedged calls to the 5 s, since each may be several commands. |
| The benchmark's checker | Unchanged. It does not see an answer that the hedging client drops, and with `--no-hedging` none is dropped. An older answer from the same follower still reaches it. |
| *ack-before-fsync*, *answer-before-catching-up*, *vote-from-old-disk*, *barrier-older-than-read* | They are the same defects. *barrier-older-than-read* had also removed a new condition, and now plants only its own defect. |
| The new slots and idle shards changed the course of every seed | No limit changed, but `seeds_that_once_failed_pass` no longer replays the failures that its seeds once had. |

The reviewer then ran all 70 planted defects against the seeds and stories of `scripts/test/planted-defects.sh`, at commits between 758d819 and d130e13. That found two flaws, and both are fixed.

- **Nothing caught *arrival-not-recorded*.** Its story had also passed with the defect at 2d1aa9d, because under promise 9 empty replicas cannot elect anybody. A new story gives one of them an old disk instead, and catches the defect.
- **`make planted-defects` stopped with a build error.** The defects were patches then. The script removed each patch by reversing it, which put a deleted line back at a line number that had since moved. We made it copy the files back instead.

The reviewer also read the code for early votes, the idle shards' heartbeats, hedged misses, paged answers, the padded log, `MultiGet` and ingested snapshots, and found [one flaw, in the salvage of a second snapshot](ingesting-snapshots.md).

## The audit of damage, recovery and the single rule for sources

An auditor who had written none of the code listed the promises, and wrote their own recorder and checker. Seven runs were at 09795ba, and three at 5c40fac.
Together they had 5.6 million operations and 550 faults, at about 2,000 operations a second on a busy machine. The checker caught all of 20 falsified records. This audit did not cover later commits.

| Promise | Verdict | Evidence |
|---|---|---|
| 1 | Kept | 660,000 writes were acknowledged. None of the 110,000 that were refused appeared. |
| 2, 3, 5, 8 | Kept | 854,000, 4.1 million, 832,000 and 1.7 million checks. |
| 4 | Kept | The slowest convergence took 3.6 s, and 0.24 s with no fault. |
| 6 | Kept | The slowest of 1,104 failovers took 3.5 s. |
| 7 | Kept | Of 108,000 reads, 15,700 were refused, each for a changed item that its connection or its HTTP follower had used. |
| 9 | Kept | There were 16 losses and 14 recoveries. Reads of a lost shard stopped within 4.0 s. |
| An answer within 5 s | **Not shown** for a few requests | They took up to 5.9 s while the recorder itself stalled for 1.3 s. All others took 4.8 s at most. |

`liana verify` at 09795ba kept 23 checks of 23 with `--survive node`, and 24 of 24 with `--survive region`. The audit found that `liana recover` waited for a follower that was partitioned, and that three
statements in the documents were too hopeful or too broad. We corrected those statements, and [fixed the wait](bugs-found.md#liana-recover-waited-for-a-follower-that-was-cut-off).

The auditor corrected the checker twice after seeing a verdict, and nobody has reviewed those changes. The checker had required a restarted region to refuse even the shards whose majority is inside that region, and it had assumed that every fallback happens within 3 s.

## A review of the last changes to the damage checks

A reviewer who had written none of them read commits ed2add3, b83e8b3, d908ab7 and 0eb548f, and tested them at 1341b4e. **All four are sound.**

**The check of the best copy (ed2add3).** The old check was wrong for damage seeds 402359 and 416739. In both, a damaged copy was further along the true history than the best position
(entry 103 against 102, and 16 against 13). That copy's failover log was unreadable and so looked empty, which made the old check conclude that the copy had diverged.
The new case in the check needs both positions to lie in the simulator's own record of one history, and that record only grows. So it cannot accept a fork or an older copy.
With the fix of b83e8b3 taken out, the new check still fails seeds 415411 and 415933, which are real losses.

One limit is older than the change. The check compares positions, and does not ask how many of the copy's rows are readable. In seed 416739 the injected damage covered all of them.

**A snapshot that proves a divergence (b83e8b3).** The new case cannot be triggered on a healthy shard. It needs a snapshot that has a lower version than the replica, at a log position
that is not lower. Along one history, the version, the term and the index never fall. So an old or delayed snapshot, or a lagging replica's snapshot, has a lower position too.

To test that argument, the reviewer treated every replica's state after every iteration as a snapshot, and judged it against the shard's last 12 positions.
That made 1.3 billion pairs in 600 ordinary seeds and 500 damage seeds, leaving out the shards that were allowed to fork. In 79 million pairs the snapshot was the older one, and the case was never triggered.
Those seeds also delivered 13 real snapshots that were older than their receivers, and none was mistaken for a divergence.

Without the fix, both of the seeds above fail, and `make test` replays them. But they depend on a narrow race, which any change to the simulator's random draws would lose.
So a new story in `damage.rs` sets up that race in 30 variants. It passes with the fix, and fails without it.

| Changed test | Verdict |
|---|---|
| The stories' `recover_all` (d908ab7) | Stricter, by two assertions. Only one story ends with unrecovered forks: two shards with no items, and the catalog, which that story does not use. |
| The planted defect *barrier-older-than-read* (d908ab7) | Stricter. It now plants one fault and not two, and a story still catches it. |
| The story of a voter on an old disk (0eb548f) | New, and the older story is kept. It passes on the real code, and is the only story of its file that fails with *arrival-not-recorded*. |

## The audit after the rewrite

An auditor who had written none of the code reviewed the changed checks, and then tested the promises at 5106d91. Four more runs were at a9a9c74, which only renames and moves code. Later commits were not run on real processes.

### The changed checks

| Check | Verdict |
|---|---|
| Damage seeds 611162, 616526 and 623971 | Sound. All voters had old disks in the first, and the shards refused before any client saw the fork. In the second, no node had kept the newest config. The third was the simulator's own panic. |
| Damage seed 619968 | **Too lenient, and tightened.** The recovery did drop an inverse write that was in its log, after a warning to the operator. But the new check excused any skipped write to a list. It now excuses only inverse writes. |
| The read-back of a removed follower | As strict. `TOPOLOGY` must still omit the follower at the end. |
| The deep merge, now a ratio in a unit test | Sound. It fails when the merge reads the object again at each level. |
| The simulator's use of the product's RESP codec | As strict, except that a lone carriage return in a status or error line now passes. |
| The story of a fork's snapshot | Sound. It fails without the fix of b83e8b3. |
| The share on time after a flood | **More lenient** than the figure for each second, which the task still prints. The published table gives only the new figure, and now says so. |
| Tests that a message is absent | Each message is still one that the product prints. The test of mismatched keys now also shows that its line appears with matching keys. |

### The promises

`liana verify --require-all` ran 11 times on three regions, beside 1,500 renders a second: 5.1 million operations and 291 faults. Eight runs covered each combination of `--tickets --hedging`, one or two copies,
and `--survive node` or `region`. Six runs also had stalls, a starved follower and a greedy neighbour, and four of those had a leader with a disk of 50 ms. The checker was not told of these extra faults.

The auditor's own recorder ran five times, with 88 faults, pipelines of up to 3,000 commands, and replies of several megabytes. It recorded 15.6 million reads and 129,000 writes, of which 4.7 million were answered by ticket.
Its checker replays the writes and compares every answer's bytes. It caught each of eight kinds of falsified record in every run. It does not delete objects or use inverses.

| Promise | Verdict |
|---|---|
| 1, 2, 3, 5, 8 | Kept, by both checkers in every run. |
| 6, `FRESH`, `MAXAGE`, `ONCE`, inverses, the order of a connection's writes | Kept, by `liana verify`. |
| 4 | Kept in the seven runs without a slow disk. **Violated in three of the four runs with one.** |
| 7 | Kept in ten runs. **Violated in one**, in which a partitioned region's only leader had the slow disk, and 208 of 1,321 cases failed; those shown were `OVERLOADED`. |
| 9 | Tested only by the simulator and the outside scripts. |
| An answer within 5 s | The auditor's slowest took 4.77 s. **Two of `liana verify`'s took 5.06 s and 5.24 s**, which it tolerates. Both were refusals by a follower that was being stalled. |

The slow disk missed promise 4 in three ways.

- **A leader took 13 s to 35 s to open its store.** After every node had been killed, reads in all regions waited for that one leader, and failed for 15 s and 31 s.
- **In one such wait, followers served data that was up to 22 s old**, until 13 s after the leader's process had started. No shard had a majority, so they took the wait for a partition, and did not answer `OVERLOADED`.
- **With one copy, the slow leader's region shed reads** for up to 24 s after a heal, and lagged by up to 2.1 s.

The outside scripts for disk damage (ten) and for greedy neighbours (three) all held. The two for failover held in five runs of five.

### Bugs and flaws

- Damage seed 703180, one of 10,000 new ones, showed [an acknowledged write without its inverse](bugs-found.md#a-twice-recovered-shards-inverse-writes-were-taken-for-duplicates). It is fixed.
- That fix let a second recovery renumber waiting inverse writes onto each other, which lost some of them. The auditor fixed this, with a test.
- The sampling of hedges counts a waiting miss as overdue again in each search of a backlog, and one slow period now condemns a leader that was slow before. Either can only cause a needless move to the second copy. Neither is changed.

## The checks that blocks, the feed and purges changed

A reviewer who had written none of the code read every change that these features made to an existing check, up to e338428.

| Check | Verdict |
|---|---|
| The simulator's excuse for a write that waited 2.8 s behind a block or a purge | **Too lenient, and tightened.** Single writes were never excused, but one earlier block was enough. So a block that took 2.8 s with no fault would have hidden the refusals that it caused. The excuse now needs a line of at least two writes. |
| `check_final_state` waits for purges | **Too lenient, and tightened.** The five seconds for inverse writes began only once the purges had ended, which can take any time. Clients' inverse writes and block parts must again arrive within five seconds of the traffic's end. |
| The fuzzer made no empty command | **Weaker, and restored.** It sends empty arrays again, also inside blocks, and they must get no reply. |
| The fuzzer accepted `*-1` | **Too lenient, and tightened.** Any command could have answered with it. A connection may now get only as many as it sent `XREAD`s and `XRANGE`s. We first forgot `XRANGE`, which answers `COUNT 0` that way, as Redis does. |
| The snapshot stories ran with no feed | As strict for what they cover, but no story interrupted a snapshot that carried a feed, which is the default. A new story does. |
| The test of a damaged table also read the feed | **Weaker, and restored.** The damage could now lie in the feed's rows, so nothing showed that reading an object finds it. The test runs both with and without a feed. |
| `liana verify` accepts `CONFLICT` in a block | As strict. The block must have an `IFVERSION`, and the check of `IFVERSION` still judges that conflict. |
| `inverse_write_versions` includes block parts and purge deletes | Sound. They pass through the same cursors, and the excuse still needs a copy that lost those. `liana recover` warns of all "writes on their way". The runbook named only inverse links, and now names blocks too. |
| The planted differences of `liana check` | As strict. Only the layout of the rows changed, and no assertion did. |
| The store's count of a list's rows | As strict. It leaves out only the feed's range of keys. |
| The test that `MULTI` is refused, and the clients' tests that 1,001 items are refused | Rightly replaced, since both now work. `blocks.rs` keeps the bad blocks. |
| 4adeaad, the second recovery's numbering | It changed no check. Its new test fails without its fix. |

**Seed 1806 failed, with no fault.** A block waited 2.2 s behind its connection's earlier blocks, and then met a handover. It was refused as `OVERLOADED`, which blamed a shard
that had had it for only half a second. We did not widen the excuse to `OVERLOADED`, because that would have hidden a shard that really sheds writes. The follower now names the place where
the write spent most of its time, and a story in `blocks.rs` stages the case. The refusal itself remains: a long line of dependent blocks cannot all be answered in five seconds.

**The seeds in `replay.rs` no longer reach their bugs**, because the simulator's random draws have changed. So we gave those fixes staged tests, and ran each test with its fix undone. All of them then failed.

| Seed | Its test | |
|---|---|---|
| 600917 | `a_recovered_node_that_the_cluster_config_does_not_name_keeps_its_replica_until_the_voters_take_over` | New |
| 306706 | `an_idle_leader_syncs_its_disk_every_few_seconds` | New |
| 178300 | `a_replica_that_has_the_last_entry_but_missed_its_commit_is_told_again` | New |
| 170133 | `a_replica_that_has_diverged_delivers_no_inverse_write` | New |
| 1689798 | `a_new_primary_keeps_its_shard_for_a_while_though_the_home_voter_is_back_at_once` | New |
| 1924598 | `a_write_waits_for_the_shard_of_its_inverse_while_a_stream_can_still_be_expected` | New |
| 415411, 415933 | `a_snapshot_from_voters_with_old_disks_does_not_overwrite_a_later_write_on_a_learner` | |
| 703180 | `inverse_writes_arrive_after_a_lost_history_whose_clock_was_ahead` | |

Our first test for 170133 passed without the fix. A diverged primary opens no new channel for its outbox, so the bug needs a channel that is already resending.
The story for 415411 still passes if only its comparison of bare indexes is removed, so that half of the condition has no test.

The other seeds got no new test. In 402359, 416739, 611162, 616526, 619968 and 623971 the simulator was wrong. The fixes for 21429, 1659415, 1794327, 2010531, 2975227, 3131148 and 3238447 were to the old
ways of choosing a source, which [one rule](source-selection-rule.md) has since replaced. That rule has unit tests and the stories in `fallback.rs`, but we did not stage those seven races against it.

## An audit that can be repeated

Every earlier auditor threw the recorder away, and none had covered blocks, the feed, purges, backups as a cut, `liana follow`, signed tokens or upgrades together under faults.
This auditor listed the promises afresh, and wrote a recorder and a checker, which were later [merged into another](one-history-checker.md). Its README at d155d02d maps each promise to a check, and lists those that it leaves to other tests.

**The checker takes the order of writes from the change feed.** Versions in replies would order only the acknowledged writes, and only one side of each link. The feed also places the writes that ended
in `UNKNOWN`, which are the interesting ones for blocks. The price is that the feed must itself be checked, in both directions: every acknowledged write is in it, and every entry was asked for, once.
**Each run falsifies its own history for each check**, because a check that could fail when it was written may stop being able to. That caught two checks in the first run of `churn`, which had only one consumer to compare, and no quiet period.

### The results

This is `make audit AUDIT="--at-once 6 --seed 605399"` on the server of 3fbf97ec. It took 4 minutes and 12 minutes of CPU, on 32 cores that other work kept at a load of about 90.
All 144 verdicts, of 39 checks in six scenarios, were *kept*, and each check caught its falsified history.

| Promise | Cases |
|---|---|
| 1, saved; refused writes never appear | 154,822; 1,927 |
| 2, by token; by connection | 71,859; 51,205 |
| 3 and 5, a read is the state at its version; 8 | 402,265; 303,279 |
| 4; 6; 7 | 64,695; 479; 1,708 |
| 9, refusals; items that a recovery changed in warm caches | 1,345; 3,354 |
| An answer in 5 s | 217,654. The slowest took 4.71 s. |
| Blocks are atomic | 12,225. Of these, 640 met `UNKNOWN` or a broken connection. Of those that were never acknowledged, 236 took effect whole, and 126 not at all. |
| Pages of the feed; `TRIMMED` in place of a gap; old positions after a recovery | 73,610; 211; 6,162 |
| Purges | 377, of which 152 were made during a fault |
| Backups | 32 were restored, and compared with 74,151 blocks and 2,914 purges. |
| `liana follow` | 10,871 rows and 19,949 changes, through 47 kills of the command and 15 of PostgreSQL |
| Genuine tokens; altered or foreign ones | 77,138; 23,252 |

A second run, with seed 257525 at 98883f1f, kept all 144 again. The nodes' logs show that they met the damage in each scenario that overwrites files, `retention` apart, which had not drawn that fault.
Both runs drew the faults between an upgrade's steps at random, which could have left promises 6 and 7 untested. That scenario now shuffles a fixed list, and passed with seed 272756.

### What it found

No run found a wrong answer or a lost write. The documents were silent or vague on two things, and now state them.

- **A backup's "few commits" are seconds.** With no fault, blocks took up to 1.5 s while a backup began in three regions, and up to 3.9 s in five, where they otherwise take 0.9 s.
  None was refused, but the margin to the deadline is under a second. The five regions were a run by hand, with the audit's clients.
- **A valid block can get `EXECABORT`.** A follower that restarts while it is cut off does not know the link types, so it answers a command with `UNAVAILABLE` in place of `QUEUED`. Redis then aborts the block too.

### Four alarms that were the audit's own

Three earlier runs, with seeds 1 to 3, raised these while the audit was being written. Each was traced in its history before the check was changed.

| Alarm | Cause | Change |
|---|---|---|
| The end state had broken connections | The recorder reused a connection from before the kills. | It reconnects first. |
| A backup lacked six links that the feed never deleted | A purge had begun, and the links were added again, after the cut, before their turn came. A backup is documented to lack the links that a purge has yet to delete. | Those links may be absent. Another check still demands all of them or none. |
| Five blocks, sent over 5 s after a leader was paused, took up to 2.4 s | A backup had begun 5.5 s into the fault. Writes had resumed after 3 s. The limit of 2 s is the audit's, and not a promise. | A block that overlaps a backup must still succeed within 5 s, but need not do so before the fault ends. |
| `liana follow` exited twice | It had been *started* while its follower was down, and said that it could not connect. | That first line is excused during a fault. Any other exit is still a violation. |

## The checks that upgrades, growth, keys and clocks changed

A reviewer who had written none of the code read the changes to existing tests, and to the checks of the simulator, the fuzzer, `liana verify` and the disk trials, from e338428 to 98883f1. The review also covers two later changes to the simulator.
The verdicts come from reading. No product code was broken on purpose to test them.

| Check | Verdict |
|---|---|
| The end of the process test of jumping clocks (e3e68d3) | **Weaker, and restored.** Its clocks can now be outvoted, so nothing showed that a primary's time had ever gone back. All clocks now jump two years ahead and then twenty back. Each time, versions, sessions, `FRESH` and `ONCE` must still work. |
| The simulator's `ClockJump` (e3e68d3) | **Unchanged, and therefore weaker. Restored.** It moved a few clocks, which the rest now outvote, so versions seldom jumped. Half of the jumps now move every clock. |
| Three stories in `damage.rs` and `recovery.rs` shift every clock (e3e68d3) | As strict. Their fixture asserts that no node corrects its clock, and its wait of 11 s is small beside a shift of 600 s. Two stories in `feed.rs` shift only the leader's clock, and now assert that the versions followed it. |
| A follower that has returned home sends nothing to other regions (e3e68d3) | As strict, since only the clock exchange joined `Ping`. But a function of the product decided what was excused. The story now lists the three messages itself. |
| The fuzzer ignored every refusal of a forbidden message (ed4ad12) | **Too lenient, and tightened.** That is right for forged messages. But it also hid a follower's own message being refused, which some client's input might cause. That now fails the run. |
| At most three tables after a compaction, instead of two (4b767e9) | As strict. There are three spaces, and the test writes to each, so the limit is still one table for each. |
| The store's count of a list's rows (4b767e9) | Stricter. It no longer leaves any range out. |
| The simulator accepts `TRIMMED` for a lost position (7bf618e) | Sound, since the position must be the exact id of a change that only a former history had. **Tightened:** the new answer was allowed but not required. Entries after such a position are now a violation, once the recovery has ended. |
| Every documented metric is served (6c40701) | Slightly wider, and sound. A leader may now be the one that serves it, because the documents name metrics that only leaders have. The commit changed no other check. |
| The simulator rolls back only a minority of the *fewest* voters that a shard has had (53709ec) | **Narrower, and left so.** A former sole voter that starts from an old disk *and* an old cluster file does serve old data. The runbook states that limit, and the growth runs lift the restriction once they have renewed the files. |
| A simulated node may refuse its data folder, or stop as outdated (3ae594d) | Sound. Only the previous release may do so, and `check_formats` fails if a format appears before an operator has asked for it. A quarter of the seeds now have their first faults in the old format. |
| The test of `liana init`'s `REGION=HOST` moved to the model (53709ec) | **Weaker, and restored.** The cases about the region were lost on the way. |
| Another cluster's token is refused (e3e68d3) | Rightly replaced by a test of another key. |
| `liana verify` leaves the probes that only cover a leader out of its 99% (cf14b0b) | As strict. Those probes are new, and the earlier ones are polled and judged as before. |
| The simulator accepts a block's refusal after 2.4 s instead of 2.8 s, and a refusal behind one write that may fail (e5547b9) | **Wider, and sound.** The follower now leaves a block of several shards 400 ms more to commit, and only such blocks get the lower limit. The single earlier write must be one that a fault allows to fail, and that this write must wait for. |
| The model takes a recovered shard's `ONCE` keys from its copy (4be5092) | **Wider, and sound.** It takes the items from there too, and a shard that was never recovered must still know every key. A recovery that dropped keys needlessly would go unnoticed. |
| 20 shards in a standalone server, unknown format 200 instead of 9, a third space in the disk tests, and the first batch of `liana follow` | As strict. Only constants changed. |

One gap remains. `MAXAGE` is judged with the run's largest clock offset as its slack, so it is not judged once a clock has been a year ahead, just as after a jump of minutes.

## A review of the last changes

Another reviewer, who had written none of the code, ran all planted defects, and read the last changes to the checks and to a follower's powers.

**`make planted-defects` caught all 91 defects** at 1456ea2: 89 by the stories, and two by seeds 58 and 173.
The fix below adds a defect and changes the seeds' runs, so all 92 were tried again. The stories caught 89, and seeds 58 and 925 one each. *heartbeat-commits-rebuilt-log* **was missed**,
and the story that is named after it passes with the defect too. One attempt to repair that story failed. Damage seed 1301 catches the defect and is now among the stories, but the next change to the schedules may undo that.

**Damage seed 22202275 showed [a bug in the server](bugs-found.md#a-restarted-primary-answered-before-it-had-applied-its-log).** The check was right, and is unchanged.

### A follower's config after a loss (cd5391a)

| Attack with one follower's key | Result |
|---|---|
| It makes the catalog count as diverged, one leader loses its disk, and an operator recovers the catalog | No leader trusts it, in the one order of events that a test now runs. We found no way to provoke the trust. |
| One of three voters loses its disk while the others are down | No trust, by reading: a voter that is not heard counts as intact. |
| It sends a forged config before `liana bootstrap` | **It worked, on real processes.** The command now checks the leaders' epochs before and after it starts the history, and fails. |
| It waits until the catalog's voters have really lost their disks | **It works, and remains.** One disk is enough for a sole voter, or for a leader whose cluster file still says that it is one. [The documents](../docs/operate/security.md#what-this-does-not-do) now say so. |

We did not require two followers to agree, because only one may have the last config. Signed configs would close the gap, and need a new format.

### The changed checks

| Check | Verdict |
|---|---|
| The full-disk test fills its disk again (d6a6772) | As strict. It must still see the refusal, and it never gives the server space. |
| That test always completes its load (a068f23) | As strict. The variant that fills the disk by writes is unchanged. |
| A small real file system may acknowledge writes after a refusal (1a14e9d) | **Wider, and sound.** Each acknowledged write must still survive a kill, and the tests with injected faults allow none. |
| A backup may lack the links that a purge has yet to delete | Sound, and documented. The excuse covers only that purge's old links, and another check demands all of them or none. |
| A block that overlaps a backup may succeed after the fault | **Tightened.** It counted as evidence for promise 6, although it shows nothing. It is no longer a case, and an error is still a violation. |
| `liana follow` may fail to connect when it starts | **Too lenient, and tightened.** Any fault excused it. The fault must now include its follower. The documents state the exit. |

## The checks after the last fixes

`make audit` kept all 144 of its verdicts at 0874a606. At 349c5f8b we ran 413,000 new seeds, and 81,800 with `--damage`, and eleven failed. [The list of bugs](bugs-found.md) has the traces of nine.

| Seeds | Finding |
|---|---|
| 42300568 and 42001720, with damage | A bug in promise 9: a read-only leader ignored a follower's evidence of a loss. It is fixed. |
| 31106887, 30510654, 30814479, 30812794 and 31408010 | Two errors in the simulator's model, both corrected. |
| 40703266 and 40403740, with damage | Writes did not resume. These are not fixed, and are among the known limits. |
| 30219313 and 30904940 | A write was refused for waiting behind its connection's earlier writes. We did not trace these, but they have the symptom of a known limit. |

A reviewer who wrote none of them read the two corrections to the model (5618b4fc and 1c2a14a7), a test's changed input (333de6a8), and the last two fixes to the server (349c5f8b and 77f95cb5), and found them sound.
