# Upgrading with no outage

## The problem

The data folder had a format number, and so had the protocol between nodes. Each had to match exactly, so a release that changed either needed a backup, an outage and
a restore. They had reached 6 and 7. The log had no version at all, and nothing noticed if a change to a stored type came without a new number.

## One number, and who decides it

| Option | Result |
|---|---|
| A version each for the disk, the log and the protocol | Not built. Log entries are both stored and sent, and a snapshot is the disk's rows on the wire, so nearly every change would raise all three. |
| A self-describing encoding, such as protobuf | Not built. It lets an old replica skip a field that it does not know, which is the very thing that makes replicas diverge. It would also cost every message. |
| Begin the new format as soon as every node has the new release | Not built. The last restart would then end the chance of a rollback, just when the release has had least time to show its faults. |
| One number in the cluster config, which the operator raises | **Kept** ([format.rs](../core/model/src/format.rs)), as in CockroachDB and Kafka. The config already had a compare-and-set, gossip and a place on every disk. |

The numbers start at 8, above both of the old ones, so that older builds refuse the new folders properly.

## Where a shard changes

The config reaches each replica at another moment, so the state machine may not look at it. We considered a command that the tool sends to each shard. That is a thousand
commands, and a shard that is later recovered from an old copy would miss its own. Instead every entry starts with its format, which costs one byte, and a primary whose
config is ahead of its shard proposes an empty entry. The tool only waits.

The first real change shows why this matters. Format 9 stores the versions and times in the change feed's rows as differences. The feed is trimmed by its size, so replicas
that changed at different entries would trim differently. These are the entries that a feed of 1 MiB kept, of `LINK.ADD`s with ids below 10⁹ and no data
(`LIANA_FEED_SIZE=1MiB liana dev --regions a --survive nothing --shards 1 --format N`, and `XINFO STREAM`). Trimming drops a sixteenth at a time, so they are good to 6%.

| Writes at a time | Format 8 | Format 9 | Ratio |
|---|---|---|---|
| 1 | 20,529 | 26,501 | 1.3 |
| 100 | 37,600 | 66,600 | 1.8 |

## Refusing without touching

RocksDB rewrites files as it opens, so the format must be readable without it. It is in the two identity files, and must be raised before anything newer is stored. Our
first plan was to raise it when the config arrives. But an entry of the new format can arrive a round trip before the config does, and a node with a wiped or old disk
starts from the first cluster file. So the store checks the first byte of each entry, and a field of each snapshot chunk, and raises the files itself. That stops one worker for
two syncs, once. The planted defect `format-of-entries-not-recorded` is the first plan, and the simulator catches it within 40 seeds.

No check can stop an operator from rolling a node back just after it has said that it knows the format. Such a node stops when it sees the config, or its peers close
their connections to it. The simulator does this on purpose.

## A config for a thousand nodes

Finalising is a change of the config, so we timed one for 1,000 nodes and 1,200 shards: 227 kB, 0.8 ms to encode and 2.4 ms to decode. A node asked every peer that announced
a new epoch. A leader with 100 peers could so have spent a quarter of a second on copies that it threw away, on its network thread. That is a projection; we did not run it.
A node now asks two peers at a time. With 50 nodes and 1,200 shards on one busy machine (`liana dev --format 8 --leaders 4 --followers 6 --shards 1200`), under load, the config
reached all nodes in 0.6 s, and all 6,005 replicas had reported the format after 1.5 s.

A leader that heard of a new epoch from a follower also dialled every other leader at once, since it may not take a follower's config. With 200 leaders, one finalisation
could have opened 20,000 connections that nothing closes. It now dials one leader for each heartbeat of one such follower.

## Freezing

Hand-written samples of each message would miss the variant that somebody adds later. `serde-reflection` derives the shape of every stored and sent type instead, and the test
compares that with a file. A second file has the exact rows that one log makes, which also freezes the state machine's behaviour. The saved data folders cover RocksDB's options,
the token keys and the `ONCE` digests.

Commit 1c1d8044 wrote the fixtures of format 12, and 0404238f the single backup of format 11. Until then no saved single backup had a TTL or a link with data.
The first cluster that was saved for format 12 had no relayed merge in its logs, although it pipelined merges behind a block: a merge is relayed only behind a write that is itself waiting.
So search a fixture for what it should hold. No fixture has a recovery's aftermath or a copy of the log's tail. Only unit tests freeze those.

The simulator's check that replicas hold the same feed rows went blind within minutes of being written: the feed moved to a column family of its own, and the check compared
empty lists. It now asserts that a feed with entries has rows.

## The trial

The old build is this source with format 9 compiled out. An earlier commit would have been more honest about accidental changes, but no earlier commit has a frozen format.
`make upgrade-trial` takes 12 nodes in three regions through an upgrade, a rollback, a second upgrade and the finalisation, with 38 restarts in about 70 s.

| Run, at 3,000 renders a second on a busy machine | Renders on time | Wrong answers | `liana verify` |
|---|---|---|---|
| 1, for 200 s | 99.98%, and none failed | 0 | 26 kept, 0 violated |
| 2 and 3, for 120 s each | 100%, and none failed | 0 | 26 kept, 0 violated |

In the second run we sorted the errors that `liana verify` recorded. Apart from its deliberate conflicts, all were broken connections, which a follower's restart causes. None was
`UNAVAILABLE` or `OVERLOADED`. The benchmark does not retry a write, so 52 of its 7,253 failed for the same reason.

## A record that the previous release can refuse

On an empty folder, only a leader's record of the config tells an outdated program that it is too old. But d155d02d takes a record with an unknown key for damaged, so with format 11's keys it started, and only its peers refused it. The trial caught that.

Its parser tolerates nothing but comments, so the record writes each new line behind `#11`. A second file would have needed two renames to agree, and a whole config in one comment would have doubled the size.
The cause is gone for later formats: a program now reads the id and the format of an intact record by themselves, before it parses the rest.
