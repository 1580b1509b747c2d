# One answer to what a backup can restore

## The problem

Five pieces of code each worked out what a place covered: the restore, `--verify`, retention, the schedule and the saver. Independent tests found seven cases in which they disagreed, and most lost
data behind an exit code of 0. Now [one function](../tools/data/src/backup/coverage.rs) answers, from a listing of the files. The running process asks it after each round, as a stranger would.

A week has 300,000 segments for each part. So the process lists only those since the newest full backup, keeps the listing, and finds new segments by their numbers. A number that a listing lacks is
asked for once more, since a listing may miss a file that is written while it runs. What this costs on a place of that size has not been measured.

## Time without a wall clock

The options that lost were judged on paper.

| How old is a backup? | Verdict |
|---|---|
| By the cluster's clock, or the earlier of that and the tool's | A standalone server and its backup often share one wrong clock. |
| By the shards' ages | Backups of format 11 do not have them. |
| By the number of segments | Rounds take anything from 0.2 seconds up. |
| By the sum of the segments' steps, leaving out those over 30 seconds | **Chosen.** It needs no new format, and errs towards keeping. A stop of the backup does not count. |

A folder's name is later than every name before it, whatever the time. A manifest names each chain's newest segment, which shows without a clock that the changes up to there are older. Times are
compared only between backups that were written side by side. The moment of a SIGTERM is the latest time of the next round's `SHARD.SETTLE`.

## The newest files

Their loss leaves no hole, so [a file records each chain's end](bugs/lost-end-of-backup-goes-unnoticed.md).
