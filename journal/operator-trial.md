# A new operator's trial of growth, upgrades and keys

Growth, upgrades, key rotation, wrong clocks and full disks were built and tested separately. An operator meets them together, and makes mistakes. So somebody
who had written none of them took one cluster through all of them, from the documents alone, and read the source only after something had gone wrong.

## The conditions

Every node was a `liana serve` process with its own loopback address, data folder and copy of the keys, on one busy machine. There was no delay between the regions.
The old release was the build of `scripts/build-previous.sh`. Two loads ran for about twelve minutes:

- `liana bench run --users 2000 --rate 500 --route`, in runs of 30 s, from the first added region on.
- A recorder on raw sockets, with four sessions. Each added an object with `ONCE`, and a link to it, in random regions. It then read both with the token at a random follower,
  read an earlier pair with that pair's token, and repeated an earlier `ONCE` key. It made a new connection every 3 s, so that it would notice a bad certificate or password.

## What was done, in order

1. A standalone server of the old release, without keys, was restarted with keys and advertised. Oregon joined with one node of each release.
2. The CA was rotated. Frankfurt joined between `ca add` and `ca switch`. Its `resume` was interrupted, and `survive region` finished the job.
3. Every node was upgraded, rolled back and upgraded again. A backup was taken, and the upgrade was finalised while Singapore's shards were moving.
4. São Paulo joined, `copies` went to 2, a password was rotated, and the certificates were renewed.
5. A follower's key was replaced and revoked. A whole leader was revoked, and replaced. The first region was retired.
6. One clock jumped 400 days ahead, and another went 3 days back. Another program filled one leader's disk, during which a backup was taken.
7. The old release restored that backup into a standalone server. Its disk was filled, and it was upgraded, backed up and emptied by deletes.
8. The admin's password and the CA were rotated again, with nodes left out and steps taken too early. The retired region was added again, and given up half-way.
9. `copies` went to 1, and `survive` to `node`, while a leader was killed. A leader lost its disk. All three disks of one region were filled.
10. `survive` went back to `region`, and every node was killed and started again.

## The results

| Check | Result |
|---|---|
| The recorder's 17,390 acknowledged pairs of writes, each read with its own token at all four followers at the end | None was lost or wrong. The first tokens came from the standalone server, before it had keys. |
| The recorder's reads and repeated `ONCE` keys along the way | None was wrong. |
| The recorder's failed requests during steps that were done as documented: growth, `survive`, `copies`, retiring, finalising, and each rotation | None |
| Its other failed requests | Those to a follower that was restarting, or to full disks; and six writes in all, when a leader was revoked, killed or left out of a rotation. A retry succeeded each time. |
| The restored backup | It had all 5,415 pairs that were acknowledged before it. The old tokens were refused, as documented. |
| 21 finished runs of the benchmark | No answer was wrong. Fifteen runs had at least 99.99% of renders on time. |
| The other six runs | 91.3% to 99.8% were on time. In five, a region's only follower was restarted. In the worst, the benchmark still sent load to the region that was being retired. |
| `liana check`, after the last restart | No differences |
| The three scripts that had shown forged tokens, strangers' sockets and a clock's jump | Each says `held`. The first had crashed at first, because it looks for words that the CA's name had lost; ecdc7051 put them back. |

One more run of the benchmark ended with `WRONGPASS`, because its password was retired while it ran. A last one, during which every node was killed, had 95.0% on time and no wrong answer.

## What misled the operator

No step lost data or gave a wrong answer. Every fault was in what the operator was told.

| What happened | The change |
|---|---|
| `liana upgrade finalize`, run with the old program after every node was upgraded, printed "Format 8 is finalised" and succeeded. That program's `upgrade status` had just advised the command. | It fails, and says to use the new program. |
| After `drain --no-wait`, `liana status` said only "The cluster is healthy". An interrupted `survive region` would likewise have stayed half done, while `INFO` reported it as done. | The status warns of an unfinished change. |
| A leader was started with an empty disk and its first cluster file, whose other leader had been retired. It refused all present leaders as strangers, and logged `ready`. The status called it healthy, and complained only of under-replicated shards. The runbook asked for a fresh file in one section, and left that out in two others. | The status names the node and the remedy, and the runbook agrees with itself. |
| While a clock was 400 days ahead, another leader restarted, and could not connect to that node. This is [a known limit](../docs/reference/fault-model.md#with-wrong-clocks), but the status then stopped naming the clock, because it showed only the node's worst problem. | The status always names a wrong clock. The runbook says to correct the clock before any restart. |
| `liana keys node NAME`, as documented for a renewal, failed for every node that was added after `liana init`. | The error and the document say how to get a current cluster file. |
| A leader that lacked the admin's new password made `liana reconfigure` begin its error with "cannot be changed without a working majority". | The error gives only the leader's refusal. |
| A refused `survive node` advised surviving `nothing`, which is refused too. | The message says that only a new cluster may. |
| The runbook gave a standalone server `--keys` without saying where the keys come from, or that its clients then need TLS and passwords. `liana init` also leaves a `cluster.toml` of another cluster, and prints commands that do not apply. | The runbook has the whole sequence. |
| `ca retire` before the switch had been applied made `liana status` fail with `UnknownIssuer`. | The document gives the remedy, which is to apply. |

The warning of an unfinished change needs a plan of every shard's placement. `liana status` cannot make that plan, since reading the cluster config needs the admin role, and an
event loop should not. So the leader with the catalog's primary makes it on its main thread, at most once for each epoch, and only when no shard is moving. Its cost in a large cluster was not measured.

These mistakes already got a clear refusal: `bootstrap` with a new region's file; `finalize` with an old or silent node; an old program on a finalised folder or cluster file;
`ca switch` or `ca retire` before `ca add`; a missing round trip; too few leaders or regions; retiring the region that the command is connected to; starting a removed node; and SIGHUP with a malformed `users.toml` or a revoked key.

## What was left

- Two leaders that cannot connect to each other, because one lacks the new CA, do not make the status fail while their shards are current. It shows only its warning about `ca.pem`.
- `liana keys revoke` counts the certificates of a retired CA too, so it may print a higher number than `REVOKED` in the status.
- A certificate's real expiry, delays between regions, and separate machines were not tried.

## A second trial: slow reads, moving in, and the packages

Somebody else tried the diagnostics, the application's features and the packages, again from the documents alone. The cluster was a `liana dev` of three regions with one follower each,
under `liana bench run --users 3000 --rate 300 --route`. The migration and the cookbook used a standalone server. The machine was busy with other work.

| What was tried | Result |
|---|---|
| Slow reads from `slow-disk`, `starve` and `kill` on a leader, from `stall` on a follower, from `FRESH`, and from a job that pipelined deep offsets | The status, the slow log and the leader's log led to each cause, with the exceptions below. The status stayed healthy for `FRESH`, as documented. No answer was wrong. |
| redis-py's default `pipeline()`, in RESP2 and RESP3 | Blocks of writes and of reads worked. A mixed block, and one with an undefined link type, changed nothing. |
| A block through Python, TypeScript, Rust and HTTP | Each worked. A post and 500 inbox links took 261 ms from Python, and its token showed them all in another region. A failed condition over HTTP changed nothing. |
| `liana changes --from snapshot`, killed three times, during a purge of 100,000 links and a leader's crash | Its 653,005 lines gave the same 126,115 objects and links as a new snapshot. No purged link or inverse was left. |
| The migration guide, against PostgreSQL 15 under writes, as a user who does not own the tables. The command, Liana and PostgreSQL each crashed once. | None of 34,908 objects and links differed. `--compare` found a planted difference, a new column stopped the command, and `--copy-again` repaired both. |
| All six recipes of the cookbook | Each gave the documented result. |
| `make dist`, the image under Podman, the three clients' packages in new projects, and the Debian package and the archive under systemd | Each worked, but for the reload below. Docker, the compose file and the chart were not tried. |

| What went wrong | The change |
|---|---|
| A kill may cut short the last line of `liana changes >> FILE`. The next run appended its first change to that line, so that a reader lost the change. No real kill hit that moment; the cut line was made by hand. The tests gave each run a file of its own. | The command first ends an unfinished line. |
| With a slow disk or a starved leader, the follower shed commands. The status then said only "requests are failing", which hid "reads are late, waiting for a leader" when it mattered most. The table of symptoms lacked those words. | The status says both, and the table has the row. |
| The slow log names a client only after `CLIENT SETNAME`, which none of Liana's own clients could send. | All three have an option for the name. |
| `systemctl reload` failed after an installation from the archive, because a minimal Debian has no `/bin/kill`. | The unit uses the shell's `kill`, and the Debian package no longer depends on procps. |
| The reference gave every command `--user` and `--ca`, which `status` and `recover` refuse. | It names `LIANA_CA`, and the installation page has the command. |
| A miss that is under way while its follower stalls is logged as waiting for `leader`. | The troubleshooting page says so. The status named the right stage. |
