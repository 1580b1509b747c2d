# The manual's caveats, held against the contract

An independent reading of the documents listed 35 places that narrow a promise. We read each beside the contract. One that narrows it is fixed, or is a known issue. The others stay in the manual as limits.

| Caveat | Verdict |
|---|---|
| A majority counts only voters. | The contract says so, and `survive` chooses the voters. |
| Memory snapshots, restored first leaders, a lost position that passes, a made-up one that is refused, and clocks that nothing outvotes | Known issues |
| Old disks serve until a witness is reached. | [Fixed](bugs/old-majority-overlooks-absent-witness.md) in format 12. The rest is a known issue. |
| A token shows no loss beyond its 24 newest shards. | No broken promise. It takes more than promise 1 covers, and the contract's 1,024 characters cannot name every shard, so nothing that survives shows the loss. |
| Shedding once lasted 39 s. | [Not reproduced](bugs/long-shedding-on-slow-disks.md) |
| Silent leaders cause stale reads. | [Fixed](bugs/starved-leaders-look-like-partition.md), except beside the previous release |
| Very slow syncs, deep pipelines, writes that take turns, and regions without shards | Each is fixed or a known issue. |
| Only 99.9% of renders are on time, and 1,000 nodes missed that. A greedy client makes a few reads late. | They narrow the design goals, and are marked as broken in [the list of promises](../testing/promises/PROMISES.md). They are matters of speed, and have no expected failure. |
| After a fallback, a connection is refused what it has seen. A restarted replica refuses misses. | Promise 7 allows both. The refusal of other items does narrow it. Those are known issues. |
| A killed bulk load closes the cluster for ever. | Fixed. The cluster ends the load by itself. |
| A disk that went back by less than a heartbeat passes for intact. | Promise 7 asks only for what the replica had told that follower. |
| Rebooted voters wait for absent nodes. | Promise 6 counts a restarted voter as lost. |
| The checker allows a failover 5.25 s. | It describes the checker, and promises nothing. |
| Format 10 has no repair, and a held change withholds votes. | Format 10 is retired, and the second is fixed. |
| A `TTL` stands still without a primary. | The contract lets a fault delay it. |
| The feed's reads are shed first. A minority's disk can fill. | `OVERLOADED` is allowed under too much load, and such a leader counts as lost. |
| Replies, patches and blocks have limits that the contract lacks. | A known issue. They bound a follower's memory, a parser's stack and one log entry's work. Without them one command could end a node, which is worse. |
| A recovery can leave one-sided links and parts of blocks. | It takes more than promise 1 covers, and an operator has accepted the loss. [Writes that would misjudge such a link are refused](bugs/nx-misjudges-one-sided-link.md). |
| The proxy differs from an ordinary port. | Each difference is fixed or a known issue. |
| Stock and cluster clients have pitfalls. | They are those clients' own. |
| A backup's newest files can be lost unnoticed. A cluster client sees a part of a load. The clients forget what they have seen. | Fixed |
| An undo refuses after a gap, and leaves purged ids alone. | The contract demands both. |
| `--may-stop` ignores a region's last follower. | The contract speaks only of shards. |
| Erasure leaves out backups and quarantined copies. | The contract says that backups keep data, and promise 9 that no last copy is deleted. |
| A follower's key can do much. | See [its limits](limits-of-a-followers-key.md). |

## A second reading

Another independent reading, of commit 1d5d46e6, listed 20 contradictions, and the promises that had got weaker since d8c3579b. *No test* means that the limit is open, and is only among [the suspicions](open-suspicions.md).

| What it found | Verdict |
|---|---|
| Promise 4 allows `OVERLOADED` for 30 s, and slow syncs break promises 4 and 6. | The contract allows the first, and the second is a known issue. Shedding beyond 30 s has no test. |
| With `survive = "node"`, a destroyed home loses writes. | A known issue that cannot be prevented |
| Not every render is within 100 ms. | Marked as broken in the list of promises, and a limit in the README |
| No page promised that 99% of `ATOMIC` reads are answered, or named the role for scans. The glossary counted ten promises. The pages disagreed on a region that is cut off during a load, on what is shed first, on reads that wait for a block, and on Rust's deadlines. | The wording is corrected. |
| `ATOMIC` reads, dependent pipelines, long lines of blocks and wide rounds through a proxy are refused with no fault. Pipelined plain blocks become isolated. | Known issues |
| A command can take over 5 s. | A known issue |
| A region that is cut off refuses more than promise 7 allows. | Known issues |
| Replies, patches, blocks and `LINK.REPLACE` have limits that the contract lacks. | Known issues |
| Old disks can serve although a witness survives, also with `--forget-after`. `--stopped` can serve data from before a load. | Known issues that cannot be prevented |
| An undo can exceed a `LIMIT`. | A known issue |
| An undo could expire a link that was written meanwhile. Plain blocks piled up behind a lock with no limit. A block that waited for a recovered shard could misjudge a link. | Fixed in format 14 |
| A restore can give a value that the cluster never had. | [The contract leaves no other.](bugs/restore-makes-late-write-that-found-nothing.md) |
| The page of promises said that every shortfall is a known issue. | It now also points to those that have no test. |
| An upgrade started every follower cold. | That was the upgrade to the first release that saves caches. A new pod still starts cold by default, as the chart's page says. |
| A single write can wait for an isolated block, and a busy follower delays reads by some milliseconds. | The contract allows both. |
| Rebooted voters wait for a leader that is being removed, and a new seat for the catalog. | Promise 6 counts a restarted voter as lost, and either node may be the only witness of old disks. |
| A recovery from before the finalising could freeze the cluster config. | That concerned format 12, in which no node serves. |
| A made-up position in the feed shows no loss. | Part of the known issue of old disks with no witness |
| Purged data could stay in a saved cache. | [Fixed](bugs/purged-data-outlives-deadline.md), except in a folder of a container's host, which is a known issue |
| `--forget-after` can leave two voters. A client with floors has plans refused. In Rust, a write that was cut short can follow its session's next. A large store restarts slowly. The chart lets two leaders be evicted together. | The first two are known issues, and so is [what is left of the third](bugs/rust-write-overtakes-one-cut-short.md). The others have no test. |
| Other programs' use of the CPU could halt a leader's writes. | Fixed |
| `liana verify` lets a purge delete a link whose write overlaps it. | The contract spares only the links that are added after the purge's acknowledgment. |
| There is no rolling upgrade from format 11, and an import refuses fields named `ttl_ms` or `version` until told whose they are. | Both are steps of an upgrade in the changelog. |
| Link types cannot be altered or dropped, and a bulk load closes the cluster. | Not built, and limits in the README |
