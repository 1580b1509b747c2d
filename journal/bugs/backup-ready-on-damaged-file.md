# A backup was ready before it had read the files that it builds on

**It is fixed.**

**Found by** a review of the fixes of backups.

**How it showed.** A process that started on a damaged full backup printed `ready`, and could exit with 0, until its reading had come to that file.

**Cause.** A listing shows only that a file is there, and nothing waited for the first reading.

**Fix.** The first part prints `ready`, and exits with 0, only after that reading. The lag metric waits too. At first it did not, and an independent test showed that a file that could not be read then raised no alert.
The other parts read nothing back, since each would download the same files. So only the first part's exit code vouches for the files' contents.

**Test.** `a_backup_is_not_ready_before_it_has_read_back_what_it_builds_on` and `the_lag_rises_while_a_file_cannot_be_read_back`.

**Cost.** On a large place, `ready` comes later, the lag rises until then, and a stop before it exits with 1 although the changes are saved.
