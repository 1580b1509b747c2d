# One copy reads an entry's rows for its region

**Built in f2e52084, and left out.** It saved about 1 µs of a render's 80, and nothing on quiet shards. For that, one wrong row could spread from a copy to the next, past a check of one entry in 32.
A second copy is there to be independent, so the gain was not worth it. The rest of this entry describes the design as it was built.

## The problem

With two copies in a region, a render's tenth of a write is applied twice. That cost the leaders 24 µs a render, or about 120 for a write at each replica, and our target was 16.
Both copies read the same rows from their disks. We had estimated that passing them from one to the other would save 4 to 5 µs a render. **It saves 0.7 to 1.3 where shards are busy, and nothing where they are quiet.**
The estimate came from [replicating effects](applying-writes.md), which also spares the second copy its applying. [The other trials](deep-write-profile.md) gained nothing, so this work alone misses the target.

## The options

| Option | Verdict |
|---|---|
| The second copy takes the rows that the entry *writes* | Not built. It would still have to run the commands, for the state that is only in memory, such as its locks, its outbox and its streams. |
| The first copy sends the rows that it read as it applies the entry | Not built. The second would apply every entry later than the first, and would share its stalls, which is what a second copy is there to hide. |
| **The first copy sends them as soon as it has read them, before the commit** | Built. A commit across regions leaves time for that. |

Rows that are sent early belong to an earlier state than the entry's, and the two copies are seldom at the same one. The prefetch already had rules for a read that finishes late, so a passed row is treated as such a read.
It is used only if the taker reserved the row no later than the giver's state, and has reached that state, in the same history and term, and with the same nonce.

The second copy syncs, votes and applies as before. What it gives up is independence: a row that the first copy has wrong, despite its checksums, spreads to the second if a write changes it. The other regions read their own.
So the taker reads one entry in 32 itself, and stops taking rows at the first difference. That finds a store that is widely wrong, and not one bad row, which is left to `liana check`.

## How we measured

Three regions took open-loop writes in the benchmark's mix. One had two leaders with a copy each, which were 1:256 models with direct I/O, on three cores. The machine was shared, with a load average of 35 to 130, and the builds had no LTO.

Two runs in turn could not tell a gain from a loss: the readers fell by 11 µs, the other threads rose by 7, and flushes, which had not changed, fell by a ninth.
So a temporary switch turned the passing on and off every two seconds within one run, which gives eight or ten pairs.

| µs for a write at a replica, as the mean of both copies, without flushes and compactions | Off | On | The readers: off, on | Pairs won |
|---|---|---|---|---|
| 9 shards, 8,000 writes a second, stores of 1.3 GB | 93.9 | 90.6 | 24.1, 14.9 | 6 of 10, and two ties |
| That, with the first drafts of the workers' rounds and the cheaper gets | 90.4 | 84.0 | 25.9, 17.1 | 9 of 10, and one tie |
| That, with those and the beats as they first landed | 83.5 | 79.3 | 20.4, 13.7 | 7 of 8, and one tie |
| 81 shards, 2,000 writes a second, four workers, and stores of 40,000 users | 258.3 | 259.1 | 25.7, 17.4 | 4 of 8, and one tie |

In the first two runs, a replica also read 1.2 and 1.0 KB less from its disk for a write. A passed write puts about 0.9 KB on the region's network.

**The messages take back a quarter to two thirds of the gain, and all of it on quiet shards.** There an entry has about one write, and each message costs both replicas a further flush.

If the rows come too late, the taker's reads begin at the commit and not at the append. That delays one entry by at most a read, and the next entries are read at once. We did not time a lone write.

## How it was checked

- With two copies in every simulated cluster, one entry in four compared, and a panic at any difference, 80 seeds and 150 with damage passed. Their last processes had taken the rows of 72,000 lookups.
- On real processes under 6,000 writes a second, we stopped one copy for a second, and killed and restarted the other. `liana check` then found no difference in 4.4 million rows, and the 25,924 items that we read back were right.
- Afterwards, two stories with two copies no longer caught their planted defects, probably because the new messages shift the seed's jitter. Each now stages its race at twelve moments, and catches its defect again.

The third and fourth rows of the table had a beat for reading other leaders, which has since been taken out. The first row had none.
