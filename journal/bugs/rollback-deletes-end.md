# After a rollback, an intact backup counted as damaged

**It is fixed** once the old program has taken a full backup.

**Found by** a review of the fixes of backups.

**How it showed.** The retention of format 11's program deletes `changes/*.end` once that is older than `--keep`. While a full backup of this release remained, its `--verify` failed, and so did a restore without `--until`.

**Cause.** That full backup's manifest says that its chains have such files, and nothing took that back.

**Fix.** A missing file is damage only if the newest full backup of those chains says so too.

**Test.** `a_chain_that_the_program_of_format_11_has_continued_needs_no_record_of_its_end`, which edits a manifest instead of running the old program.

**Cost.** None. If the old program has taken no full backup for all of `--keep`, the place looks just like one that has lost its newest files, and is still called damaged. `--until` works then, and one round of this release's backup writes the file again.
