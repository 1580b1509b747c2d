# An audit from outside

**Problem.** `liana verify` passed, but it has [allowances](../docs/verify.md#what-the-checker-tolerates), and had seen few shapes. So the
promises were listed afresh from the contract and `docs/`, and attacked with throwaway Python clients that recorded what they
sent and got, and allowed nothing: 5 s meant 5 s. The server's code was read only after something had failed. The scripts are
not kept; each bug left a test.

The first pass began at c15bcd2, and found [three bugs](bugs-found.md#bugs-that-the-audit-found). The figures here are from the
repeat at fb4cd6e, after the fixes.

## Under faults

Leaders and regions were killed, paused, isolated, cut one way or in two steps, and brought back with empty or old disks. The
six shapes had one to four regions, both `--survive` modes, one to three leaders, one or two copies, up to 300 shards, up to four
threads, caches down to 1 KiB, and round trips of up to 400 ms.

| Promise | Check | Cases | Verdict |
|---|---|---|---|
| 1 Saved; refused writes never appear | Values read against writes; links read back after a failover in mid-pipeline | 425,000 writes; 450,000 links | kept |
| 2 Your own writes | A token at another follower; tokens in a cut-off region | 34,000 | kept |
| 3 One order, 5 count and range | Every kind of list read, on hot lists of up to 30,000 links, replayed against the write order | 821,000 | kept |
| 4 Convergence | With no fault, in five regions | 600 | kept: 0.19 s at most |
| | After each heal, also after 400 MB were missed or a disk was wiped | 47 heals | kept: stale for 2.7 s at most |
| 6 Writes resume | The first acknowledgment, for each shard from each region | each loss that the shape survives | kept: 3.7 s at most, and 4.8 s with round trips of 400 ms |
| 7 Reads outlive the WAN | Cold reads on new connections, also just after a restart, pause or heal | 24 sequences | **broken at first**, now kept |
| 8 No going back | Each connection's versions | 1,066,000 | kept |
| `FRESH`, `MAXAGE` | Against acknowledgments, with no allowance for clocks | 28,000 | kept |
| `ONCE` | Retried through faults; and after 297 s, a kill and a restart | 7,700; 150 | kept |
| Inverse links | Raced from both ends while the far home is away; compared 5 s after the heal | 57,600 | kept |
| `LINK.DEFINE` | Used in a random region at once, through faults | 680 | kept |
| A pipeline's order | 300,000 writes across a failover | 3 failovers | kept |
| An answer in 5 s | Every command of the six runs | | kept, but see below |

`liana verify --demand-all --seconds 390` went through all of its scenarios, on a graph of 20,000 users with 1 MiB caches:

| `--survive` | Seed | Faults | Reads | Writes | Verdicts | Longest failover | Stale after a heal |
|---|---|---|---|---|---|---|---|
| `region`, five regions | 201 | 34 | 3,398,902 | 110,291 | 23 kept, none violated or untested | 3.3 s | 2.5 s |
| `node`, two regions | 202 | 35 | 1,038,760 | 80,065 | the same | 2.9 s | 1.9 s |

After one more fix to the server, both runs, two of the six shapes, and the checks of inverse links and of a pipeline's order were
repeated at 8e6ec67, with the same verdicts.

After the last fixes, both runs were made once more at 1d6f226, with new seeds, 3,000 users and one thread for each node:

| `--survive` | Seed | Faults | Reads | Writes | Verdicts | Longest failover | Stale after a heal |
|---|---|---|---|---|---|---|---|
| `region`, five regions | 7301 | 41 | 3,422,679 | 110,617 | 23 kept, none violated or untested | 3.1 s | 2.4 s |
| `node`, two regions | 7302 | 31 | 1,077,692 | 87,142 | the same | 2.7 s | 0.4 s |

The slowest answer took 4.65 s. With `--survive nothing` in two regions, the sole voters were killed and restarted 102 times in 150 s,
under 64 writers (seed 7303). Five seconds later, all four followers had each of the 85,656 acknowledged writes and none of the 357
refused ones, and agreed on the 2,632 unknown ones. `liana check` found no difference in any of the three clusters.

A kill keeps unsynced writes, so these runs cannot reach the power cut that 1d6f226 fixed; that is left to the simulator. Nor did they
try wrong clocks, or `LINK.DEFINE` under faults. Later commits had [a second audit](#the-second-audit).

## With no fault

- Pipelines of 100,000 writes or cold reads across regions, and a million links to one list, were answered in order with no error.
- `/metrics` counted one for each item, one store read for 51 readers of a cold item, and none for a hit.
- `liana dev` stopped in 0.1 s on either signal, and resumed with its data in 3 s.
- Of 73 command lines, most of them bad, none that was refused changed anything. At first an absurd `--memory` aborted the process.
- Import, export, backup and restore into another shape gave the same rows, and a damaged backup was refused.

In the first pass only: SIGTERM, adding and removing a leader, and draining a region cost no failed command; and five regions on
two cores kept every promise.

## Limits that remain

- With round trips of 500 to 600 ms, a failover took up to 5.6 s. That missed promise 6, and [has since been fixed](order-of-writes.md#how-soon-writes-resume).
- 50,000 pipelined `FRESH` reads in a cut-off region took 9.4 s to fail, since those past 32,768 wait in the socket.
- Of 200 pipelined cold reads of 1 MiB, 78 got `OVERLOADED` at `--max-replies`, though the client was reading.
- Of 100 pipelined pages, by offset, of a million links, 22 got `OVERLOADED`. So do most of 70,000 pipelined `LINK.DEFINE`s.
- Links beyond a long list's cached head are read from the store each time.
- A `READ` is not a snapshot. In 1 of 12,400 reads of both lists of a `LINK.RETYPE`, with a 1 KiB cache, the link was in both: they
  were read at different moments. The contract allows that, and `docs/protocol.md` now says so.

One alarm was the audit's own: answers of 5.1 s, while its recorder stalled for 0.9 s. A second process beside it saw 4.67 s at
most, and with the recorder's garbage collector off the same run had none.

## The second audit

After priorities, `SLOTS`, subscriptions, the new write lanes and a leader's graceful shutdown, the promises were listed afresh, and recorded with
stock Go and Python clients. The last change to the server that was audited is b6c9abe. To show that the recorder can fail, it was
run against a server with *unsubscribed-stays-cached* planted, and reported 111,597 stale reads.

`liana verify --demand-all`, beside 3,000 routed renders a second, with 1 MiB caches, judged the eight promises, `FRESH`, `MAXAGE`,
`ONCE`, `IFVERSION`, inverses, new ids, a pipeline's order and the 5 s for an answer. Every run had 23 kept, and none violated or
untested. No render got a wrong answer, the slowest answer took 4.65 s, and `liana check` found no difference.

| Commit | `--survive` | Seed | Seconds | Faults | Reads | Writes | Longest failover | Stale after a heal |
|---|---|---|---|---|---|---|---|---|
| b6c9abe | `region`, five regions | 8104 | 390 | 39 | 3,339,221 | 109,874 | 3.1 s | 2.2 s |
| b6c9abe | `node`, two regions | 8105 | 390 | 33 | 1,023,278 | 83,483 | 2.5 s | 1.3 s |
| 1af35a0 | `region`, five regions | 8101 | 390 | 32 | 3,505,612 | 110,961 | 3.6 s | 2.2 s |
| 1af35a0 | `node`, two regions | 8102 | 390 | 32 | 1,022,496 | 77,729 | 2.3 s | 1.3 s |
| 1af35a0 | `region`, 300 shards, 15 followers | 8103 | 300 | 26 | 3,012,557 | 83,567 | 3.1 s | 1.5 s |

What it does not reach was recorded apart, at 1af35a0; the rows with a star were repeated at b6c9abe, and give those figures.

| Promise | Check | Cases | Verdict |
|---|---|---|---|
| A shed write never appears; answers stay right, and come in 5 s * | 400,000 renders a second offered to one or two cores, routed and not, beside `liana verify` | 130,000 refused writes, 48,000 of them to ids of their own | kept |
| The lowest priorities go first * | The share refused in each quarter of them | 163,000 in each of two runs | kept: 52, 47, 39 and 21%; routed, 65, 64, 63 and 44% |
| 99% of writes are visible in 1 s, also in that flood * | `liana verify` | 7 runs in all | **broken in one**; see below |
| A long pipeline is served whole * | 100,000 writes, or cold reads, plain or `FRESH`, also with the region's leader down | 600,000 | kept |
| | 100,000 `READ`s of ten cold items | | **47% were shed**; `docs/protocol.md` now says so |
| A connection's writes keep their order | Bursts of 25 to one item, through kills, SIGTERMs, pauses, cuts and isolations, in both modes | 1,681,000 pairs | kept |
| A node stops within 5 s of SIGTERM | Under 3,000 writes a second from each region | | kept: 2.0 s at most. Up to 50 writes ended `UNKNOWN`, and none was refused |
| 4 and 8, where followers give items up * | 7 or 16 routed followers a region, with 64 KiB each, that die and return; also 54 nodes and 300 shards | 1.7 million reads a run | kept: stale for 1.4 s at most |
| 4, after a region is cut off for 30 s | 12,000 writes a second; at b711cac also 25,000 of 1 KB, in five regions | 2 heals each | kept: 2.7 s, and 3.2 s |
| 4, serving fully within 30 s * | A nearly idle follower, after its leader was paused | | **broken**, for 35 s; [fixed](bugs-found.md#an-idle-follower-went-on-shedding-long-after-a-stall) by b6c9abe |
| An import keeps the file's order | 1.2 million rows on 89,875 links, through a kill, a SIGTERM and a cut; both directions exported | | kept |
| `SLOTS`, the routing examples, `PRIORITY`'s range | Nine followers agree and cover each slot once; a priority does not make a `ONCE` write different | | kept |

**The flood that delayed writes.** At b711cac, with nine nodes and the relay on two cores and no routing, 36 of 3,055 writes were
missing in other regions for 1.0 to 1.8 s. The worst came in the seconds before commands with no priority are shed. The relay, which
plays the WAN, was starved too; with a core of its own the worst was 0.6 s. But two later runs with it starved gave 0.9 and 0.5 s, so
the audit did not prove the cause. It [was found later](changes-under-a-flood.md), and was not the relay.

**Not tried:** power cuts, wrong clocks, TLS, reshaping, and the retries of our own clients.

### Tests that changed since d5335a3

`liana verify` did not change, and no test was weakened.

| Commit | Change | Verdict |
|---|---|---|
| 0a2caba | The simulator excuses a follower with no link types, once the catalog's last copy is lost | The check was wrong: seed 503009 demanded types that nobody could supply. In 10,000 seeds the excuse applied once, to a follower that lacked them before the loss. Its writes of objects must still resume in 5 s. |
| 0625c7b | A pausing leader gets a turn after 5 ms | It matches the real node; no check changed. |
| 4735dca | Seeds draw how early followers unsubscribe | No check changed. Seeds never draw the real grace of 1 s; the recordings above had it. |
| 79233d8, 4735dca, 58820cf | *overtaken-write-resent*, *fill-ahead*, *subscription-not-recorded* and *ack-from-old-disk* were remade | The same defects, caught by seeds 182, 4, 0 and 17. |
| 33844ab | The unit test of shedding was replaced | Five tests of the new design cover its burst, flood and calm. |
| 9e1e33e, b8d8930, 570eeaa | The simulator follows new interfaces | Mechanical. |
| 15b7e44, f4313fc, f3b675e, 6ee4b69, 746bd5b, 657ed48, 408d902 | New tests | Nothing was replaced. The eight new defects, with those of 4735dca, are all caught. |

## The third audit

After tickets and the fixing of changes under a flood, the promises were listed afresh, and recorded at 27cdbdd and 5ed8bf1. No run
found a violation. `liana verify --demand-all` ran beside 3,000 routed renders a second, with 1 MiB caches. Each run had 23 kept and none
untested, no render was wrong, the slowest answer took 4.65 s, and `liana check` found no difference.

| Commit | `--survive` | Seed | Seconds | Faults | Reads | Writes | Longest failover | Stale after a heal |
|---|---|---|---|---|---|---|---|---|
| 5ed8bf1 | `region`, five regions | 9304 | 330 | 29 | 2,811,287 | 91,103 | 3.1 s | 2.0 s |
| 5ed8bf1 | `node`, two regions | 9305 | 330 | 30 | 881,168 | 71,856 | 2.4 s | 1.3 s |
| 27cdbdd | `region`, five regions | 9301 | 390 | 34 | 3,281,526 | 107,231 | 3.2 s | 1.9 s |
| 27cdbdd | `node`, two regions | 9302 | 390 | 38 | 991,082 | 80,826 | 2.4 s | 1.3 s |
| 27cdbdd | `region`, three regions, two copies | 9303 | 390 | 39 | 1,594,363 | 78,262 | 4.0 s | 1.2 s |

It takes no tickets, so a recorder on raw sockets did, in 15 runs (two at 5ed8bf1): through 96 kills, SIGTERMs, pauses, cuts and isolations, in both
modes, and in six floods. Its checker caught all 13 lies that were planted in a history.

| Promise | Cases | Verdict |
|---|---|---|
| With tickets: one push for each, also after `QUIT` or SIGTERM | 8.9 million | kept |
| An answer in 5 s | 12.9 million | kept: 4.66 s at most |
| 1 and 3, a read is the state at its version; a refused write never appears | 11.7 million; 58,000 | kept |
| 2 by connection (with the write still unanswered); by token | 1.3 million (593,000); 168,000 | kept |
| 5; 8 | 2.4 million; 8.7 million | kept |
| `FRESH`; `MAXAGE`; `ONCE`; the order of a connection's writes | 1.5 million; 1.4 million; 130,000; 316,000 | kept |
| 4, with 400,000 renders a second offered to two cores | 5 runs, 11,067 writes | kept: 99% in 0.31 s, and all in 0.63 s |
| `SLOTS`, as followers come and go | 7 changes | kept: all agree, and no other follower's slot moves |
| `LINK.TYPES` at a follower that has just started | 24 starts | kept: whole, or `UNAVAILABLE` if it is cut off |
| `OBJ.MERGE`, against a model of RFC 7396 | 12,000, up to 59 deep | kept. A patch over 64 deep is `ERR`, which the docs had not said |

**Tests that changed since effaf1b.** None was weakened, and all 33 planted defects are still caught. `liana verify` now judges every item
of a reply, and excuses a removed follower only if `TOPOLOGY` no longer names it.

**`overload.sh` is an easier trial** than the one in `faults.sh`, and cannot replace it. On the same eight cores it kept 123 and 138% of the
highest rate, and the other 57 and 46%. Its servers were full, and did shed. But its search stopped at 62,000 renders a second, and they then
served 86,000 on time, so its "twice" was under one and a half times what they can carry.

**Not tried:** power cuts, wrong clocks, TLS, HTTP, tickets through lost disks or reshaping, and our own clients.

## The last audits

The promises were listed afresh and recorded at 7256b64. What that found was fixed, and part of the check was repeated at 93e05b6. No run lost a
write or gave a wrong answer. `liana verify --demand-all` ran for 390 s beside a render load, with tiny caches. No verdict was violated or untested, no
render was wrong, and the slowest answer took 4.81 s.

| Commit | `--survive` | Seed | Faults | Reads | Writes | Longest failover | Stale after a heal |
|---|---|---|---|---|---|---|---|
| 7256b64 | `region` | 1701 | 33 | 3,386,806 | 106,515 | 3.2 s | 2.2 s |
| | `region`, 55 nodes, tickets | 1702 | 35 | 3,925,705 | 98,601 | 3.3 s | 2.0 s |
| | `node` | 1703 | 37 | 998,547 | 83,270 | 2.3 s | 1.4 s |
| | `node`, tickets | 1704 | 34 | 1,013,918 | 84,584 | 2.4 s | 0.6 s |
| | `region`, nine nodes on one core, tickets; it had once failed | 1405 | 34 | 1,073,131 | 58,231 | 2.8 s | 2.0 s |
| 93e05b6 | `region` | 1721 | 34 | 3,293,237 | 108,093 | 3.1 s | 2.1 s |
| | `region`, 55 nodes, tickets | 1722 | 38 | 3,920,674 | 98,542 | 3.3 s | 1.9 s |
| | `node` | 1723 | 39 | 1,009,199 | 81,653 | 2.3 s | 1.3 s |
| | `node`, tickets | 1724 | 34 | 993,372 | 80,138 | 2.3 s | 1.3 s |

The trials that had once failed ran unchanged, once each, at 7256b64, under the recorder on raw sockets. All passed. No two heavy loads ran together,
but lighter clusters shared the disk with the first four.

| Trial | Stale after a heal | Plain reads shed after it, until |
|---|---|---|
| 55 nodes, 20,000 small writes a second; two regions killed, twice | 0.3 s | none |
| A region healed and cut off again, six times within 4 s | 1.3 s | none |
| 55 nodes, 3,500 writes a second of 2 KB; cuts, and everything killed | 2.9 s | none |
| 55 nodes on six cores, 6,000 writes a second of 3 KB; two regions killed, and later cut off | 3.2 s | 9.1 s |
| The same load on 15 nodes and four cores | 3.2 s, and 4.2 s for later writes | **18 s, when its load ended** |
| That again with 40 s more load, a new trial, since the first could not have seen 30 s | 3.3 s | 20.4 s |
| 55 nodes; two regions return to a quiet cluster | 0.1 s | none |

On four cores the healthy regions shed too, and for some seconds most writes failed. In the three runs on few cores, `liana check` did not finish in its minute.

Eight new trials attacked [the latest changes](serving-stale-data.md), with caches of 64 KiB in all but one: a region cut off while it streamed from afar, restarts during
a cut, two regions cut off together, a second cut after 0.3 to 3 s, two copies, and a second cut while snapshots came. Four were repeated at 93e05b6.
With lies planted in one reply of 500, the checker reported fifteen kinds of violation.

| Promise | At 7256b64 | At 93e05b6 |
|---|---|---|
| 2 by connection; 8, tokens and `FRESH` | kept: 350,000; 2.4 million | kept: 96,000; 1.1 million |
| 7, on connections opened during the cut, in those four trials | kept: 204,515 | kept: 204,468 |
| 7, an older connection's first read of an item | **6,429 of 47,761 refused**, nearly all in the trial with the busiest connections | **35 of 46,900 refused** |
| 7, items that it had not seen changed, in that trial | **10,826 of 50,394 refused** | **1,562 of 50,434**; all but 34 were items that it had seen absent |
| 7 over HTTP, in a cut that follows a far stream; each refusal holds its reader 4.65 s | 27 of 75 refused in one cut, and 6 of 10 in the worst | 26 of 73, and 7 of 9 |
| 7 with two copies, when the one that still runs is the older | **287 first reads refused** | not run |
| HTTP readers see their follower's writes | kept in a million, but **not once it restarts** in a cut | the same; the document now says so |
| An answer in 5 s | **5.4 s**, in a cut, behind 16 MiB of unanswered writes; `docs/promises.md` excepts that | not run |
| `--client-memory 32MiB`, with 2,000 stalled bodies of 250 KiB | **836 MiB** | 188 MiB |

**Tests that changed since 5fd6bf8.** None was weakened. The test of unfinished HTTP bodies now sends its two in turn, and demands both statuses. The test of
the lag no longer passes on `None`. The story of an evicted item gained a reader, and *hit-not-recorded* and *miss-not-recorded* are the same defects. The rest are new.

**Not tried:** power cuts, wrong clocks, TLS, reshaping, backups and our own clients. The author ran three heavy trials at 93e05b6, once each, and they passed.

### Once more, on the final server

A new recorder was written, whose checker caught all 34 lies that were planted. At 5e8d6cf it found [new connections refused in a cut](partition-after-a-fault.md). After the fixes, 16 trials ran at 53c1cd9, and
eleven of them again at 430e1e8. In none was a write lost, or a read wrong or older than its connection had seen. Only promise 7 was broken. Failovers took up to 4.1 s, copies were stale for up to
3.4 s after a heal, and the slowest answer took 4.7 s. The two heavy trials, rebuilt from their descriptions with lighter reads, kept every promise.

| A connection opened in the cut is refused its first read of an item | 5e8d6cf | 53c1cd9 | 430e1e8 |
|---|---|---|---|
| After a far stream, reading long lists | **478 of 60,090** | **1 of 58,520** | 0 of 57,001 |
| After heavy loss | **182 of 65,401** | 0 of 66,769 | 0 of 65,012 |
| The region's leader restarts | **8** | 0 of 104,971 | 0 of 103,149 |
| Pairs of regions, two of them with 30% loss between them | **1,062 of 161,677** | **409 of 162,438** | **449 of 159,215** |
| The leader comes back with an old or empty disk, in half of the cuts | not run | **1,434 of 25,532** | not run |

The fall in the fourth row overstates the gain: refusals now come later, and those after the heal are not judged. Older connections and HTTP are still refused [as described](../docs/promises.md#known-limits).

`liana verify --demand-all` ran for 390 s at 430e1e8, beside 1,000 renders a second. Every verdict was kept, and no render was wrong.

| `--survive` | Seed | Faults | Reads | Writes | Longest failover | Stale after a heal |
|---|---|---|---|---|---|---|
| `region` | 1801 | 34 | 3,016,983 | 105,384 | 3.0 s | 2.3 s |
| `region`, 55 nodes, tickets | 1802 | 32 | 17,196,727 | 216,183 | 3.4 s | 2.2 s |
| `node` | 1803 | 34 | 922,209 | 76,296 | 2.3 s | 1.4 s |
| `node`, tickets | 1804 | 31 | 938,039 | 74,694 | 2.4 s | 1.3 s |

At 53c1cd9 the second **failed** its two checks of the 5 s, because [the recorder stalled](bugs-found.md#the-recorder-made-answers-seem-late). Its longest gap is now 0.05 s. That run was no exact replay: after a disk is corrupted,
one seed may strike other nodes, probably because the files that it finds there differ.

**Tests that changed.** The simulator's new trial had been weakened while it was being written, and is whole again; no other was. All 39 planted defects were caught at 53c1cd9.

**Not tried:** real power cuts, wrong clocks, two copies, TLS, reshaping, and writes over HTTP.

## Tests that changed since 6fd6d29

A reviewer who wrote none of the changes read every difference in the tests that existed before promise 9 and [the follower's one rule](source-selection-rule.md).

| Change | Verdict |
|---|---|
| The simulator, one story and `liana verify` demand a refusal after a restart in a partition | The old demand was wrong. But the simulator took as proof what a replica had told *any* follower, even after the restart. **Tightened:** a follower of its own region must have known it before. *unproven-replica* and *blind-proof* fail the stories. |
| The witness follows histories | **Weakened, now restored.** It skipped a replica with no history or an earlier one, and believed any later one. A replica with no history must now be empty, and only an operator's recovery may change the history. |
| A story of `regrouping.rs` waited 3 s before its writes | **Reverted.** The story passes without the wait. Both forms catch *hasty-candidate* and *forgotten-commit*. |
| `detours.rs` became `fallback.rs` | No assertion changed, but **the story of a shed read could no longer fail** for that cause: the new path sheds none of its 600 reads. A new story sends 20,000, asserts that some were shed, and catches *shed-miss-not-resent*. The old one stays under a true name. |
| *unnoted-detour*, *unnoted-fill* and *dropped-consult* are gone | Their counterparts left out the path of a miss. *miss-ignores-seen-versions* is new, and three stories catch it. |
| The unit tests of probes, offers, lag and held reads went with their code | Obsolete, but three behaviors had no counterpart, and now have one. One differs: the old follower left a replica that falsely said it was current after 1.6 s, and the new one waits until the replica stops saying so, which takes up to 1.9 s. |
| `suspense.rs` became `restarts.rs` | One story is unchanged. The other is the replaced case, and a new one keeps its 12,000 answers for a follower that restarts alone. |
| A storm does not wipe a second voter while the first has an empty, full disk | The scenario was wrong: it wiped a majority, which promise 1 does not cover. `--damage` now does that on purpose. |
| The model's links, the clients' excuses, and the scenarios' plumbing | As strict. Only the damage scenarios set the excuses, and the ordinary seeds draw the same dice. |
| `liana verify`: `OVERLOADED` after a heal, and partitions after other faults | Stricter. A partition of a whole cluster is judged as before, and the two new scenarios come last in the deck. |
| A lone server with damage refuses shards, instead of refusing to start | Promise 9 asks for that. Each object must now be right or refused, through a restart too. |
| `a_new_disk_that_takes_no_writes`, and the monitoring tests | They follow new messages and alerts, and demand more. |
| `lose_unsynced` matches a sync by the file's name | The old form was wrong: it emptied synced files whose folder had been renamed. Two files of one name still share their syncs, as they did before. |
| `limits.rs`, the fuzzers, the clients' tests and the other process tests | They gained cases, or a call of `liana bootstrap`. |

### The changes for speed, and the last fixes

A second reviewer, who also wrote none of them, read the later changes up to 09795ba. The review was by reading: it checked that the planted defects still apply, but did not run them.

| Change | Verdict |
|---|---|
| The model follows [the outbox's new numbers](outbox.md) | As strict. It numbers the inverse writes itself, and lets a destination skip only numbers that were never issued to it. A write that is settled too early therefore stays owed. |
| The simulator and the fuzzers run several workers and partitions | Stricter. The witness and the audit visit every worker's store, and workers run out of step. |
| Seeds draw the workers, the log's limits and the prefetch | The new settings have dice of their own, so each seed keeps its cluster and its earlier settings. The course of a run differs, so an old failing seed no longer replays its failure. |
| `stories/damage.rs` sums over workers | One story is as strict, and the other now also demands that exactly one replica was found damaged. |
| The simulated engine salvages when a bad block covers its report | **True of the real engine at a start only.** It reads its reports then, and salvages if it cannot; its test damages the list of unreadable ranges, which is read by the same code. A repair while it runs does not salvage. See below. |
| The damage trials' operator recovers again if a shard is lost during its writes | Unchanged where a majority was spared, except that a lost shard now fails at once. Elsewhere it is **laxer, because the old demand was wrong**: the scrub may find damage at any time. Each loss must be named by `liana status`, each recovery may lose only what it announced, and the writes must succeed within ten verdicts. Nothing checks that new damage caused the further loss. An interrupted write may show or not. |
| That operator waits for a leader that is repairing its store | As strict. It repeats only a command that changed nothing, for a limited time, and never passes `--ignore-silent`. |
| *ack-without-majority*, *blind-unanimity*, *seen-versions-pruned-early*, *ignored-token*, *lost-mirror*, *write-not-recorded* | Each plants the same defect in the new code. |
| The unit tests of the pacer and of a follower's spacing are gone | Obsolete. The coalescer's tests cover what remains: a follower whose clients mostly block holds nothing, and nothing is held for long. |
| The unit test of a leader's time for its backlog is gone | Its rule of 50 ms went with the code. The share and its limit had no test, and now have one in `leader/backlog.rs`. |
| The write queue's tests moved, and other tests follow new interfaces | No assertion changed. |

Three checks of the simulator changed after that. A third reviewer, who wrote none of them, read each.

| Change | Verdict |
|---|---|
| f347b2f waits up to 700 ms for a moving shard's handover before it reads the status | The old check was wrong, since nothing promises a primary during a handover. The wait needs an intact, moving shard with every replica current, and the demand is the same. |
| 3fab517 compares the nonce that the next entry follows | As strict. It gives the old answer for an entry with data, and now also recognizes a fork at an empty entry. |
| 4b2b165 accepts a refusal in a region that is cut off just after another fault | The old check was wrong: it demanded an answer that promise 8 forbids. Only promise 7's own exception passes, item by item, and a planted refusal of every miss still fails. |

**A gap that the simulator can no longer show.** A running repair may list a range that covers the engine's report of a rollback, and a worker that opens later then takes the report
for absent. Its replicas start as if from an old disk, and not as rebuilding. That needs a rollback, and a bad block that ends just before the reports' keys in an older table of the log.
The reviewer traced this in the code. It has since been [reproduced and fixed](bugs-found.md#a-repair-could-hide-a-report-of-a-rollback).

## Tests that changed since 2d1aa9d

A reviewer who wrote none of the changes read every difference in the existing tests and checkers, and planted a defect where reading left a question.

| Change | Verdict |
|---|---|
| `MemoryEngine::is_damaged` counts a bad block until its deletion is synced (damage seed 55399) | The scenario was wrong: it damaged a majority where it promised to spare one. The check of repairs uses the same function, and is now stricter. |
| The stories' `recover_all` keeps the forks that nothing exposed | **Weakened, now restored.** It excused every answer of any shard that had forked and was not named as lost. Such a shard must now hold no item, and may not be the story's own. |
| A forked shard's replica need not reach the end of the abandoned log to count as caught up | As strict. The old comparison passed only because empty entries made every fork longer. |
| The witness holds a term that was won again to its new winner, and reads the term of a truncated entry | As strict. Both matter only where a scenario allows a fork, and a second primary still fails at once anywhere else. |
| The story of a leader that loses power in a cut repeats its cut | As strict. It repeats only until the leader has lost something, fails if that never happens, and still catches *no-reminder*. |
| `fault_injection.c` records a log's write position instead of its length | As strict. The length would count the padding as synced, and so keep unsynced writes. |
| After a fallback, a story and a process test expect the newer cached value instead of a refusal | Stricter. The story still demands the refusal of a deleted object, and catches *hit-ignores-seen-versions*. |
| The story of a shed refill has a vast window, and that of large replays breaks every connection | As strict. The first still catches *shed-miss-not-resent*, and the second no longer depends on dice. |
| The unit tests of shedding, the client's window, memory and routing, and the clients' own tests | They follow new interfaces and the new slots, with the same limits. The test of the memory's parts starts at 256 MiB instead of 200. |
| The random damage test, the power trials, the fuzzers and `liana verify` | They gained cases, and the old seeds draw as before. `verify` does not hold its new hedged calls to the 5 s, since each may be several commands. |
| The benchmark's checker | Unchanged. It does not see an answer that the hedging client drops; `--no-hedging` drops none. An older answer from the same follower still reaches it. |
| *ack-before-fsync*, *unproven-replica*, *vote-from-old-disk*, *barrier-older-than-read* | The same defects. *barrier-older-than-read* also took out a new condition, and now plants only its own. |
| The new slots and idle shards reshuffled every seed | No limit changed, but `seeds_that_once_failed_pass` no longer replays the failures that its seeds once had. |

All 70 planted defects were then run against the seeds and stories of `scripts/test/planted-defects.sh`, between 758d819 and d130e13. That found two flaws, and both are fixed.

- **Nothing caught *forgotten-arrival*.** Its story had also passed with the defect at 2d1aa9d, because empty replicas cannot elect anybody under promise 9.
  A new story gives one of them an old disk instead, and catches it.
- **`make planted-defects` stopped with a build error.** It removed each patch by reversing it, which put a deleted line back at a line number that had since moved. It now copies the files back.

The reviewer also read the early votes, the idle rounds, hedged misses, paged answers, the padded log, `MultiGet` and ingested snapshots, and found
[one flaw, in the salvage of a second snapshot](ingesting-snapshots.md).

## The audit of damage, recovery and the one rule

An auditor who had written none of the code listed the promises, and wrote a recorder and a checker of their own. Seven runs were at 09795ba and three at 5c40fac.
Together they had 5.6 million operations and 550 faults, at about 2,000 operations a second on a busy machine. The checker caught all of 20 doctored records. Later commits were not audited.

| Promise | Verdict | Evidence |
|---|---|---|
| 1 | Kept | 660,000 writes were acknowledged. None of the 110,000 that were refused appeared. |
| 2, 3, 5, 8 | Kept | 854,000, 4.1 million, 832,000 and 1.7 million checks. |
| 4 | Kept | The slowest convergence took 3.6 s, and 0.24 s with no fault. |
| 6 | Kept | The slowest of 1,104 failovers took 3.5 s. |
| 7 | Kept | Of 108,000 reads, 15,700 were refused, each for a changed item that its connection or its HTTP follower had used. |
| 9 | Kept | There were 16 losses and 14 recoveries. Reads of a lost shard stopped within 4.0 s. |
| An answer within 5 s | **Not shown** for a few requests | They took up to 5.9 s while the recorder itself stalled for 1.3 s. All others took 4.8 s at most. |

`liana verify` at 09795ba kept 23 of 23 with `--survive node`, and 24 of 24 with `--survive region`. The audit found that `liana recover` waits on a follower that is cut off, and three
statements in the documents that were too hopeful or too broad. Those are corrected, and the wait [has been fixed](bugs-found.md#liana-recover-waited-for-a-follower-that-was-cut-off).

The auditor corrected the checker twice after seeing a verdict, and nobody has reviewed those changes. It had demanded that a restarted region refuse even the shards whose majority
is inside it, and it had assumed that every fallback happens within 3 s.

## A review of the last changes to the damage checks

A reviewer who had written none of them read commits ed2add3, b83e8b3, d908ab7 and 0eb548f, and tested them at 1341b4e. **All four are sound.**

**The check of the best copy (ed2add3).** The old check was wrong for damage seeds 402359 and 416739. In both, a damaged copy stood later in the true history than the best position
(entry 103 against 102, and 16 against 13). Its failover log was unreadable and so looked empty, which made the old check call the copy diverged.
The new case needs both positions to lie in the simulator's own record of one history, and that record only grows. So it cannot accept a fork or an older copy.
With the fix of b83e8b3 taken out, the new check still fails seeds 415411 and 415933, which are real losses.
One limit is older than the change: the check compares positions, and does not ask how many of the copy's rows are readable. In seed 416739 the injected damage covered all of them.

**A snapshot that proves a divergence (b83e8b3).** The new case cannot fire on a healthy shard. It needs a snapshot that has a lower version than the replica, at a log position
that is not lower. Along one history the version, the term and the index never fall, so an old or delayed snapshot, or a lagging replica's, is lower in position too.
To test that, every replica's state after every iteration was treated as a snapshot, and judged against the shard's last 12 positions.
That made 1.3 billion pairs in 600 ordinary seeds and 500 damage seeds, leaving out the shards that were allowed to fork. In 79 million the snapshot was the older one, and the case never fired.
Those seeds also delivered 13 real snapshots that were older than their receivers, and none was taken for a divergence.
Without the fix, both seeds fail, and `make test` replays them. They depend on a narrow race, which any change to the simulator's random draws would lose.
So a new story in `damage.rs` stages the race in 30 variants. It passes with the fix, and fails without it.

| Changed test | Verdict |
|---|---|
| The stories' `recover_all` (d908ab7) | Stricter, by two assertions. Only one story ends with unrecovered forks: two shards with no items, and the catalog, which that story does not use. |
| The planted defect *barrier-older-than-read* (d908ab7) | Stricter. It now plants one fault and not two, and a story still catches it. |
| The story of a voter on an old disk (0eb548f) | New, and the older story is kept. It passes on the real code, and is the only story of its file that fails with *forgotten-arrival*. |
