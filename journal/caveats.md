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
| After a fallback, a connection is refused what it has seen. A restarted replica refuses misses. | Promise 7 allows both. The refusal of other items does narrow it. That is a known issue for the proxy, and [a suspicion](open-suspicions.md) beyond a million items. |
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
