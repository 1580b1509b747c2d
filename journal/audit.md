# An audit from outside

**Problem.** `liana verify` passed, but it has [allowances](../docs/verify.md#what-it-allows), and had seen few shapes. So the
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
try wrong clocks, or `LINK.DEFINE` under faults. Later commits were not audited.

## With no fault

- Pipelines of 100,000 writes or cold reads across regions, and a million links to one list, were answered in order with no error.
- `/metrics` counted one for each item, one store read for 51 readers of a cold item, and none for a hit.
- `liana dev` stopped in 0.1 s on either signal, and resumed with its data in 3 s.
- Of 73 command lines, most of them bad, none that was refused changed anything. At first an absurd `--memory` aborted the process.
- Import, export, backup and restore into another shape gave the same rows, and a damaged backup was refused.

In the first pass only: SIGTERM, adding and removing a leader, and draining a region cost no failed command; and five regions on
two cores kept every promise.

## Limits that remain

- With round trips of 500 to 600 ms, a failover took up to 5.6 s. That missed promise 6, and [has since been mended](order-of-writes.md#how-soon-writes-resume).
- 50,000 pipelined `FRESH` reads in a cut-off region took 9.4 s to fail, since those past 32,768 wait in the socket.
- Of 200 pipelined cold reads of 1 MiB, 78 got `OVERLOADED` at `--max-replies`, though the client was reading.
- Of 100 pipelined pages, by offset, of a million links, 22 got `OVERLOADED`. So do most of 70,000 pipelined `LINK.DEFINE`s.
- Links beyond a long list's cached head are read from the store each time.
- A `READ` is not a snapshot. In 1 of 12,400 reads of both lists of a `LINK.RETYPE`, with a 1 KiB cache, the link was in both: they
  were read at different moments. The contract allows that, and `docs/protocol.md` now says so.

One alarm was the audit's own: answers of 5.1 s, while its recorder stalled for 0.9 s. A second process beside it saw 4.67 s at
most, and with the recorder's garbage collector off the same run had none.
