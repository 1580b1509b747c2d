# Importing through the front door

Import sends ordinary writes through the Rust client. A bulk path into the store would be faster, but would need its
own replication, inverses and cache invalidation. Each row replaces what it names, so running it again is the whole
of recovery. A row with no time gets a new one on the second run.

`benchmarks/datasets.py FOLDER HOST:PORT` loads the Deezer friendships and the LDBC generator's social network (785,715
rows, each link with an inverse), then compares 1,528 objects and 550,974 counts with the files. None differed.

| Cluster | Rows a second | Load on the machine's 32 cores |
|---|---|---|
| `liana serve` | 73,500 | 55 |
| `liana serve`, a later build | 44,900 | 122 |
| `liana dev`, five regions | 7,200 | 55 to 110 |

## How many writes at once

Those figures are with a fixed window of 8,192 writes. Across regions that is the limit, since a link with an inverse
takes two commits: on Deezer, 32,768 gave 15,700 rows a second where 8,192 gave 5,400.

But no fixed window is right. With the machine busier, a restore into five regions with 32,768 stopped, twice.
Writes queued past their five seconds and ended in `UNKNOWN`, and their retries kept the queue long: `liana status`
showed no write succeeding, and 1,271 failing a second. So the window was made to start at 1,024, grow while answers took
under 1.5 s, and shrink when they did not. The same restore, with the same limit and a load of about 200, then
finished at 5,300 rows a second. [Every loader now shares one window](commit-path.md#the-loaders-window).

## Rows that name the same link

The last row in the file must win, even across retries, so two writes to one pair of ids are never on their way
together. The first version simply stopped reading until the earlier one was answered. But many edge lists give
`1,2` and `2,1` on adjacent lines, and each such pair then cost a round trip across regions: 6,000 rows had not
finished after 15 s. Now only the later row waits, and they take 2 s.

## Never dropping a row silently

CSV parsers are forgiving in ways that lose rows. A quote that is never closed swallows the rest of the file into one
column, and two stray quotes swallow the lines between. So the parser is fed a line at a time, and such rows are
reported with the lines that they span. A header whose id columns are numbers is refused, since it is probably a row.

An undefined link type is an error unless `--inverse` or `--no-inverse` is given. Guessing would be kinder the first
time, but a type's inverse can never be changed.
