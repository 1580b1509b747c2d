# `liana changes` lost a line when it was restarted into the same pipe

**Status: fixed.**

**How it showed.** Found by an independent test of the connectors. The command was stopped in the middle of a line, behind a slow reader. The next run's first line joined that one, so a delete was never delivered (`testing/defects/tools/changes_loses_line_in_lasting_pipe.py`).

**Cause.** It ended an unfinished line only in a file, whose last byte it can read.

**Fix.** A run that continues from a checkpoint first writes a line break to any other output.
A run without a checkpoint at first wrote none, so a second `--from snapshot` lost its first row. A reviewer had suspected that. Now each run sets the sticky bit of its pipe or socket, which means nothing there, and lasts as long as that does. A run that finds it set, or may not set it, writes the line break.

**What else was tried.** The checkpoint could say that the last run ended cleanly. But the previous release refuses a checkpoint with an unknown field, which would hinder a rollback.

An empty line at every start would break the many readers that have a pipe of their own, and parse every line. Writes of whole lines are atomic only up to 4 KiB. A pipe's unread bytes show nothing once its reader has caught up.

**Tests.** `changes::a_change_is_not_appended_to_a_line_that_a_kill_has_left_in_a_lasting_pipe`, which fails on 1d5d46e6. Its second half has no checkpoint.

**Cost.** An empty line at each such start. The manual already told consumers to skip what is not JSON.

A first run into a pipe of another user also begins with an empty line, since it may not mark that pipe. That loses no change, and breaks no promise.
