# UUIDs, text keys and snowflakes

## The problem

In a trial with the schemas of Mastodon and Bluesky, `liana follow` refused UUIDs and text keys. Two tables that had both old serial ids and snowflakes fitted no id space:
space 1 was too small, and in space 0 they collided. `liana import --id-space` refused 1,450 of 1,528 people in LDBC's data.

## From a key to an id

Only the last option was built.

| Option | Verdict |
|---|---|
| Hand out ids, and look each key up | No collision can stop it. But every request then begins with one more round of reads, and a restore or a second cluster gives other ids. |
| Hash, and move a colliding key to the next hash | The same extra read, since a client cannot know that its key has moved. |
| Wider ranges, for snowflakes | It cannot collide, but a snowflake may use all 63 bits, and text would still need a second rule. |
| **Hash a name and the key, and refuse a collision** | Clients need no read, and the server no change. SHA-256 is in every language, and in PostgreSQL. |

The price is that one collision stops `liana follow`, at a chance of 10% among a billion keys. It can also be provoked: one core found the pair in [the test vectors](../clients/key-ids.json)
in about a minute and a half. So the guide advises a secret in the name where users choose their keys.

A key is not normalised. Lowering a UUID's case would make two distinct values of a text column one key.

## Noticing a collision

The cookbook kept the key in the object. That cannot check a link whose end has no object, and `--compare` and `--copy-again` must get from a link's ids back to its row, by the table's own index.
So each key has a record, `(id, liana_key, 0)`, which `NX` gives to the first key. It lies on the id's shard, and backups and purges treat it as any link.

- A delete claims its key too. A batch reduces an insert and a delete to the delete, which would otherwise remove the other key's object.
- A record stays when its row goes, since links may still use the id. A table with much churn therefore leaves one link for each key that it ever had.
- A long key can be TOASTed, and an update then leaves it out of the new row. That would have been read as a null, and so as a delete. It now comes from the old row.
- A bulk load sorts its keys by id, reads their records, and loads the missing ones with its rows. Its own check that every list is new settles a race.

## Trying to break it

A later trial on real processes found these. Five killed imports left no link without its keys' records, and a restore brought back every record.

| What went wrong, with no error | Now |
|---|---|
| An undo deleted the record of a key whose object it left alone. A colliding key then replaced that object. | A record counts as written since if its id has been. |
| `liana follow` gave a `char(4)` key and its `varchar` foreign key two ids, and `--compare` found no difference. | The padding is dropped, as the guide's SQL function already did. |
| In CSV, `bo` with a space before it, `7.00`, `1.13E17` and a repeated header each became a key. | Such rows are invalid. |
| A key was imported again during its purge. The import found the old record, which the purge then deleted. | A known issue. Only a plain add saves a link from a purge, which would cost a write for every known key, and could replace another key's record. |

A running `liana follow` also remembers the records that it has seen, so by the code it has that gap after a purge has finished, too. Two remedies are unbuilt. A second record outside the purged id would close it, but would double a new key's writes,
and keep a trace of an erased person. A write that depends on its key's record needs a new condition in the server.

## What it costs

These are seconds for `liana import` into a standalone server with two threads, whose data was in memory. Integer keys and random UUIDs alternated, at a load average of 19 to 40 on 32 cores,
without link-time optimization. A few users were the targets of most links.

| Input | Integers | UUIDs | Integers, `--bulk` | UUIDs, `--bulk` |
|---|---|---|---|---|
| 1,000 users | 0.03, 0.03, 0.09 | 0.07, 0.07, 0.24 | 0.05, 0.06, 0.16 | 0.07, 0.18, 0.25 |
| 5,000 links among them | 0.07, 0.07, 0.27 | 0.10, 0.09, 0.31 | 0.05, 0.07, 0.20 | 0.07, 0.21, 0.17 |
| 200,000 users | 6.1, 2.6, 1.5 | 4.2, 6.7, 4.9 | 0.46, 0.35, 0.33 | 1.7, 1.4, 1.3 |
| A million links among them | 17.7, 12.8, 9.6 | 10.8, 12.0, 8.3 | 0.88, 0.72, 0.58 | 3.1, 2.3, 2.7 |

A new key costs a read and a write, and a known one was lost in the noise. A bulk load takes about four times as long, and we did not profile it.

In one run in three regions, `liana follow` copied 130,000 rows with such keys in 3.9 s. It then followed 73,000 changes, while it was killed eight times and a node four times. The ids equalled those that a
separate program computed from the tables, and every link's keys had their records. Two imports in different regions raced for one id 20 times, and exactly one won each time.
