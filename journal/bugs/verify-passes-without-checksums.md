# `--verify` passes although a full backup has lost its checksums

**It is open.** The command now names the folder, but still exits with 0.

**Found by** an independent test of backups.

**How it shows.** One of several full backups loses its `SHA256SUMS`. The times that only it covered are no longer listed, and a restore refuses them.

**Cause.** That file alone marks a backup as complete. A writer creates it last, and retention deletes it first. So a healthy place has the very same files during either step, and after a kill there until retention removes them.

**What was considered.** To fail for a folder that has a manifest would call those healthy places damaged, after a kill for up to `--keep`. To write the checksums first would do the same for the readers of both releases.
A fix needs a second mark in the place, such as a file that says that a backup is being written or deleted. That is a change of the frozen format.

**Test.** `a_full_backup_that_has_lost_its_checksums_fails_the_verification` is an expected failure. `a_full_backup_that_has_lost_its_checksums_is_named` passes.
