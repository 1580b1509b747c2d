# `--verify` passes although the newest full backup has vanished

**It is fixed.**

**Found by** a reading of the manual, and shown on real processes by an independent test.

**How it showed.** The folder of the full backup after a gap was lost. `--verify` passed, and a restore exited with 0 and an older state.

**Cause.** Every sign that a backup had been completed lay in its own folder.

**Fix.** A second empty mark lies beside the chains. It is written last and deleted first, and a folder that has one counts as present, and so as damaged. A running process adds the marks of older backups within ten minutes.
A mark does not count if every complete backup that is left is later, since a bucket's rule or an earlier release may delete the oldest. Among single backups only the newest counts, since their owner prunes them.

**Not chosen.** To name the backup in the chain's record of its end: single backups have no chain, and the previous release would call a longer record damaged. A file at the top of the place: the previous release would refuse to continue there after a rollback.

**Tests.** `a_full_backup_that_has_vanished_fails_the_verification_and_no_older_one_is_taken_for_the_latest` and `of_single_backups_any_but_the_newest_may_be_deleted_by_other_means`, which fail with the old program, and `verify_passes_without_newest_backup.py`.
`no_step_at_which_a_full_backup_is_finished_or_deleted_looks_like_damage` has the new step.

**Cost.** One more listing of a small folder at each look, which is every two seconds.

**The first attempt** went by the first folder, complete or not. An independent test showed a false alarm beside an older unfinished one, and that the loss of all full backups was not reported as a gap.
`the_oldest_full_backup_may_be_deleted_by_other_means_and_the_loss_of_all_is_a_gap` has both.

**A running backup** still said nothing if the marks went with the folders, as they would under a bucket's rule for old files. It took a new full backup, and the earlier times were gone. A process that was ready and finds no full backup now reports a gap.
The test is `the_loss_of_all_full_backups_under_a_running_one_is_a_gap_even_if_their_marks_go_too`. One that starts in such a place cannot tell it from a place whose first full backup never ended.
