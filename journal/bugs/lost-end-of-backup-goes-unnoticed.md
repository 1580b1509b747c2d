# The loss of a stopped backup's newest files went unnoticed

**It is fixed.** An independent reading of the documents found it.

**How it showed.** A continuous backup stopped, and its newest segments were deleted. `--verify` exited with 0, and printed an earlier end.

**Cause.** A hole shows only if a later file survives. The place was exactly what it had been before those segments were written.

**Fix.** After each round, the process replaces one small file with the number of its newest segment. A full backup's manifest says that this file exists, so its own loss shows too.
`--verify` then fails, and a restore needs `--until`. A backup that starts again fetches those changes anew, or reports a gap.

**Not chosen.** A new file at each stop would be lost with the segments.

**What no file can show.** A place that goes back as a whole, with the earlier contents of that file, is an older backup in every byte. The program of 0404238f writes no such file.

**Test.** `the_loss_of_a_stopped_backups_newest_files_is_reported`.

**Cost.** One more write in each round, and the store must allow replacing that file. A copy of a running backup's place counts as partial if it takes that file after the segments.
