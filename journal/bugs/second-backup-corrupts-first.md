# A second backup into the folder of a running one ruined it, and the first exited with 0

**How it showed.** Two runs overlapped. The first reported success, and the restore refused its files.

**Cause.** The second run took the first for an interrupted one, and replaced its files. The first then renamed and summed files that were not its own. Two exports to one file shared a temporary file in the same way.

**Fix.** A backup holds a lock on its folder, and every output file is locked before it is emptied. The kernel releases the lock of a command that dies.

**Test.** `a_folder_or_file_that_another_command_is_writing_is_left_alone`.

**Cost.** The folder's file system must support `flock`.

**Review.** A reviewer moved the folder away under a running backup and a running export, and found that [both wrote over their successor's files](moved-folder-gets-two-backups.md).
