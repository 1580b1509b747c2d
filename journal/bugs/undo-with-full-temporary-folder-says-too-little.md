# An undo whose plan fills the temporary folder does not say that nothing was changed

**Found by** an independent test of the undo.

**How it showed.** The command ended with `cannot write a temporary file`, and the operator could not tell whether it had begun to write.

**Cause.** Only the errors of reading the backup and of `--inexact` had those words. The plan could hardly fail until it moved to the disk.

**Fix.** The errors of making the temporary folder, of planning and of a dry run's report begin with `nothing was changed` too. It costs nothing.

**Test.** `a_plan_that_fills_the_temporary_folder_says_that_nothing_was_changed`, which fails with the old program.
