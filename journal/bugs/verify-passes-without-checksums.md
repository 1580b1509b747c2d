# `--verify` passes although a full backup has lost its checksums

**It is fixed.**

**Found by** an independent test of backups.

**How it showed.** One of several full backups loses its `SHA256SUMS`. The times that only it covered are no longer listed, and a restore refuses them.

**Cause.** That file alone marks a backup as complete. A writer creates it last, and retention deletes it first. So a healthy place has the very same files during either step, and after a kill there until retention removes them.

**Fix.** The writer adds an empty file, `COMPLETE`, after the checksums, and retention deletes it before them. The mark without the checksums is damage for every reader. So a restore also no longer takes an older backup for the latest.
Retention adds the mark that a killed writer has left out. Earlier releases ignore both the file and the manifest's new field.

A backup of an earlier release has no mark, which its manifest shows. `--verify` fails if such a folder still has a manifest and no checksums after three seconds. That is a false alarm if that release was killed between those files, and the message says so.

| Also considered | Why not |
|---|---|
| A mark while the folder is written, which is then deleted or replaced | A bucket that forbids deletes or overwrites would no longer take single backups. A copy by `rsync` would keep the mark, and hide a later loss. |
| A mark while the folder is deleted | Retention could not write it on a full disk. |
| No mark: a manifest without checksums is damage | Every kill between those two files would need an operator. |

**What is left.** A folder that loses both files, or all of them, looks unfinished or deleted. No further mark can end that: a place that has lost its last files is the very place of a writer that was killed before them. The covered times that the command prints stay true. If an earlier release is killed while it deletes a marked backup, that folder counts as damaged until retention removes it.

**Tests.** `a_full_backup_that_has_lost_its_checksums_fails_the_verification`, and the four after it.
