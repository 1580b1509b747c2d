# Read errors gave a standalone server the id of a new cluster

- **How it showed.** A standalone server started while both of its identity files failed with `ETIMEDOUT`. It overwrote them with a new cluster id, and kept that id after the error had passed (`read_errors_replace_identity.py`).
  By the code, it also took the newest format, and `EIO` does the same after some minutes.
- **Cause.** A file that could not be read counted as a damaged one, which a node writes again.
- **Fix.** If neither file is intact and one cannot be read, the node changes nothing, and exits with an error that names the file.
- **Test.** `a_folder_whose_identity_cannot_be_read_is_not_taken_for_one_that_has_none`.
- **Cost.** If both files really have bad sectors, an operator must move them away.

**Review.** The test failed without the fix, and so did the script. A reading of every other use of the identity files found no fault.
