# Scans of a type

## The problem

An application could list its items only by an export, which needs an admin and keeps a read view open on every replica. The contract asks for a cursor that never expires and is good at any follower, and for each lasting item exactly once.

## Decisions

| Question | Chosen | Not built, and why |
|---|---|---|
| The order of a list's links | By id2. A long list's rows of link times already have that order, and each link then costs one more lookup. | The list's own order: a write moves a link across the cursor, so it comes twice or never. The planted defect `scan-in-list-order` shows that. |
| Seeing every earlier write | `FRESH` once for each shard. The cursor keeps the watermark as a floor, which the gate treats as it does `UPTO`. | `FRESH` for each page crosses regions every 1,000 items. A time in the cursor would hold only give or take clock skew. |
| A rare type | A page ends after 16,384 rows or 4 MiB, whatever it has found. A command takes further pages for 200 ms. | An index by type would cost every write a row. |
| Parts | Whole shards | A hash of the id makes every part pass every row. |
| A cursor with other arguments | A checksum over the cluster, the type and the part refuses it. | To accept it would skip items without a sign, as after a restore into more shards. |
| Who judges the shard | The gate, through a read without parts | A second set of rules for tokens, holds, lost shards and bulk loads |

## Speed

One standalone server of a build without link-time optimization had two cores of a busy machine. It held 500,000 objects of 200 bytes, and two types of 500,000 links. The CPU is the whole server's, so it includes the follower's. The target was 200,000 for a leader's core.

| Scan | Items a second for a core, in three runs | The slowest call, ms |
|---|---|---|
| Objects | 549,000, 521,000, 450,000 | 41 |
| Lists of about 10 links | 658,000, 610,000, 714,000 | 72 |
| Lists of 25,000 links | 273,000, 260,000, 259,000 | 101 |
| One object of a rare type | 0.35 s of CPU in all | 217 |

The store was in the page cache. From a disk, each link of a long list is a random read, which was not timed. Nor were renders beside a scan.

## What remains

A scan enters shards one after another, so from a far region it takes at least a round trip for each: 40 s for 255 shards at 150 ms, by arithmetic. Parts divide that.
The stories reach scans under faults, but the random seeds do not.
