# An export that did nothing emptied its file

**Status: fixed.**

**How it showed.** Found by an independent test that followed the manual as a new user. `export --objects Person` exited with 0, and replaced the file with an empty one (`testing/defects/tools/export_of_invalid_type_succeeds.py`). By reading, an export to a symbolic link also truncated its target before it scanned.

**Cause.** Only the import checked a type's name. And anything but a plain file was written in place, as a pipe must be.

**Fix.** Both commands check the name. A symbolic link is followed, and its target is replaced only once the export is complete.

**Tests.** `export::an_export_that_is_refused_or_fails_leaves_the_file_as_it_was`, which fails on 1d5d46e6.

**Cost.** An export through a link needs to write in the target's folder.
