# A backup or an export whose folder was moved away wrote over its successor's files

**It is fixed.**

**How it showed.** A script that rotates backups moves the folder aside and starts a new one, while the last run is still going. That run then wrote its files into the new folder, over those of a finished backup.
An export gave its final name to the other export's unfinished file, and exited with 0.

**Cause.** [The locks](second-backup-corrupts-first.md) guard a folder or a file, but the commands went on using its name.

**Fix.** Before it creates, renames or deletes a file, a command checks that the name still leads to what it has locked, and fails otherwise.

**Test.** `a_command_whose_folder_is_moved_away_leaves_its_successors_files_alone` fails without the fix.

**Cost.** None.

**Review.** The fix was read, and nothing was found. No new fault was staged.
