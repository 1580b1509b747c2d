# Importing with ordinary writes

`liana import` sends ordinary writes through the Rust client. [A bulk path](bulk-loads.md) came later. Each row replaces the item that it names, so to recover from a failed import, you only run it again. A row with no time gets a new time on the second run.

`benchmarks/datasets.py FOLDER HOST:PORT` loads the Deezer friendships and the LDBC generator's social network (785,715 rows, and each link has an inverse). It then compares 1,528 objects and 550,974 counts with the files. None differed.

| Cluster | Rows a second | Load average on the machine's 32 cores |
|---|---|---|
| `liana serve` | 73,500 | 55 |
| `liana serve`, a later build | 44,900 | 122 |
| `liana dev`, five regions | 7,200 | 55 to 110 |

## How many writes are in flight

Those figures are with a fixed window of 8,192 writes. Across regions that window is the limit, since a link with an inverse takes two commits. On the Deezer data, a window of 32,768 gave 15,700 rows a second, where 8,192 gave 5,400.

But no fixed window is right. On a busier machine, a restore into five regions with a window of 32,768 stopped making progress, twice.
Writes queued for longer than their five seconds and ended in `UNKNOWN`, and their retries kept the queue long. `liana status` showed no write succeeding, and 1,271 failing each second. So we made the window start at 1,024, grow while answers took
under 1.5 s, and shrink when they took longer. The same restore, with the same upper limit and a load average of about 200, then finished at 5,300 rows a second. [All loaders now use one rule for their window](commit-path.md#the-loaders-window).

## Rows that name the same link

The last row in the file must win, even when writes are retried, so two writes to one pair of ids are never in flight together. The first version simply stopped reading the file until the earlier write was answered. But many edge lists give
`1,2` and `2,1` on adjacent lines, and each such pair then cost a round trip across regions: 6,000 rows had not finished after 15 s. Now only the later row waits, and those rows take 2 s.

## Never dropping a row silently

CSV parsers are forgiving in ways that lose rows. A quote that is never closed turns the rest of the file into one column, and two stray quotes swallow the lines between them. So we feed the parser one line at a time, and report such rows
with the lines that they span. A header whose id columns are numbers is refused, since it is probably a row of data.

An undefined link type is an error unless `--inverse` or `--no-inverse` is given. Guessing would be more convenient the first time, but a type's inverse can never be changed afterwards.
