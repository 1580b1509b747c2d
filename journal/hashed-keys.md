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

The price is that one collision [at first stopped](#two-limits-that-follow-from-hashing) `liana follow`, at a chance of 10% among a billion keys. It can also be provoked: one core found the pair in [the test vectors](../clients/key-ids.json)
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
| A key was imported again during its purge. The import found the old record, which the purge then deleted. | The key has [a guard](#a-guard-that-outlives-a-purge). |

## A guard that outlives a purge

The record had two jobs. It said who owns an id, which must last as long as any write may come. And it held the key, which a purge must erase.

| Option | Verdict |
|---|---|
| Add the record again with each claim, which saves it from a purge | It could replace another key's record, and a whole purge still fits between the claim and the write. |
| Put each write into a block with checks of its records | A link's ends lie on two shards, and a block's conditions must be on one. `LINK.CHECK` does not see data, and the fences of `liana follow` cannot be in a block. |
| Let purges spare one link type | The contract says that a purge clears all of an id's lists. |
| Keep guards among the 10^12 ids of Liana's tools | Keys would share lists, and a bulk load adds only new lists. A million keys beside 100 million would meet about 100 old ones. |
| **Keep a guard at the id minus 2^62** | Each key has a list of its own, so none is hot, and a bulk load settles races as before. The server is unchanged. |

Only the last was built, in f3d6bb6d, since the others fail before speed matters. The guard holds the space's name and a second hash of 62 bits. It is written with `NX` before the record, and no tool deletes it,
so the order of purges, claims, writes and kills no longer matters. A key is refused if the guard or the record is another's, so a record of ed53cd5e still protects its id. Its key's next claim adds the guard.

- **An id is never freed by itself.** That suits links without an inverse, which outlive a purge and would otherwise pass to the next key.
- **A guard confirms a guessed key**, as the id already did. It does not reveal one.
- **The guard's own id is an ordinary one.** If an application purges a billion plain ids, one key in five billion loses its guard until its next claim. A loss would need that same key to collide, and to return during its own purge.
- **An item can still lack its record.** `--compare` and `--copy-again` took such an item for one without a row, even if it was of another id space. Now the guard gives the space, and one more pass over the table gives the keys.
- **An undo had the same gap**, since it could delete a record that an import had just seen. It leaves guards alone.

One guess was wrong: that a running `liana follow` remembers records, and so had the gap long after a purge. It remembers them only for one batch, or for the copy of one table.

Six tests in `import_keys.rs`, `follow/keys.rs` and `undo.rs` fail with the earlier binary. They hold a purge with `SHARD.PAUSE`, or a write in a proxy, where the order matters.
In one run of 70 s in three regions, on data that ed53cd5e had copied, a key was updated 527 times and purged 367 times, while `liana follow` was killed 19 times and a leader 7 times.
All 2,753 imports of its twin were refused, 1,200 of them by the guard alone.

These are seconds, with the earlier binary and the new one alternating. The set-up is that of the next section, but the load average was above 100, so they are rough.
There were 100,000 users and about 400,000 links. With a hundredth of that, each step took 0.1 to 0.6 s before, and 0.2 to 0.8 s after.

| Step | Without guards | With guards |
|---|---|---|
| Import the users | 9.5, 3.8, 5.6 | 11.8, 6.3, 9.6 |
| Import the links | 12.0, 5.0, 6.5 | 9.2, 5.4, 8.4 |
| The users, with `--bulk` | 1.5, 1.0, 1.1 | 2.6, 1.8, 2.8 |
| The links, with `--bulk` | 2.1, 1.5, 2.1 | 2.9, 2.2, 3.3 |
| `liana follow` copies both | 12.8, 10.2, 16.5 | 11.3, 13.2, 19.5 |
| It follows 50,000 new keys | 3.1, 3.1, 3.8 | 3.0, 4.0, 4.4 |
| It follows 50,000 updates | 1.4, 1.8, 1.8 | 1.3, 2.0, 2.2 |
| `--compare` | 22, 20, 29 | 23, 25, 24 |

Every key costs one more read. A new one also costs one more write and one more stored link, and its batch waits for one more commit.

## What the records cost

These are seconds for `liana import` into a standalone server with two threads, whose data was in memory. Integer keys and random UUIDs alternated, at a load average of 19 to 40 on 32 cores,
without link-time optimization. A few users were the targets of most links.

| Input | Integers | UUIDs | Integers, `--bulk` | UUIDs, `--bulk` |
|---|---|---|---|---|
| 1,000 users | 0.03, 0.03, 0.09 | 0.07, 0.07, 0.24 | 0.05, 0.06, 0.16 | 0.07, 0.18, 0.25 |
| 5,000 links among them | 0.07, 0.07, 0.27 | 0.10, 0.09, 0.31 | 0.05, 0.07, 0.20 | 0.07, 0.21, 0.17 |
| 200,000 users | 6.1, 2.6, 1.5 | 4.2, 6.7, 4.9 | 0.46, 0.35, 0.33 | 1.7, 1.4, 1.3 |
| A million links among them | 17.7, 12.8, 9.6 | 10.8, 12.0, 8.3 | 0.88, 0.72, 0.58 | 3.1, 2.3, 2.7 |

Before there were guards, a new key cost a read and a write, and a known one was lost in the noise. A bulk load took about four times as long, and we did not profile it.

In one run in three regions, `liana follow` copied 130,000 rows with such keys in 3.9 s. It then followed 73,000 changes, while it was killed eight times and a node four times. The ids equalled those that a
separate program computed from the tables, and every link's keys had their records. Two imports in different regions raced for one id 20 times, and exactly one won each time.

## Two limits that follow from hashing

A later review asked whether either could be removed under default settings.

**A purged key can be confirmed by a guess.** The guard is not what shows it. A list's version must rise through deletes, so the id's emptied list of records keeps a version above 0, and any reader who can compute the id can see that.
Clients compute ids without a read, so whatever secret the hash has is one that every reader is given.
The guard also goes into backups and exports. But anything that lets a purged key return while it refuses that key's twin tells the two apart, and so confirms a guess. Deleting the guard would give a stranger the links that outlive a purge.

We looked again for a way round. The contract gives a list the version of its last write, or 0 if it has had none, and forbids it to fall. So a reader tells any purged id from an unused one, with or without guards and records, by its emptied lists.
Hiding the guard from readers would pass the expected failure, and hide nothing. Only ids that readers cannot compute would help, and those cost the round of reads that hashing was chosen to avoid. It stays open.

**A collision stopped `liana follow`.** An id has 62 free bits, so whoever knows the hash finds a pair in about 2^31 tries. We first kept the stop, since an application would read the first key's object as the second's.
But it does so just as well while the command is stopped. So the command now [leaves out the second key's rows](bugs/colliding-keys-stop-follow.md), and no longer claims that the copy is whole.
