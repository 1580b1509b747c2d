# The runner of `make test` ended in a traceback

**Status: fixed**, as far as the cause can be inferred.

**How it showed.** One run of CI ended in a traceback from a lane's thread in `scripts/test/steps.py`, with no table of results. An independent reading of the history found that nothing had fixed it. The exception's text was lost.

**Cause.** By inference, its bare `os.write`. Any process that shares the pipe can make it non-blocking, and a full one then raises an error. A closed output, a full disk or a failed start of `make` would have done the same, and a short write lost text.

**Fix.** It waits for a full pipe, writes all of each line, and ignores an output that has gone. A step that cannot start fails. The free disk is checked first, and the table is printed however the run ends, with the steps that were not run.

**Tests.** `scripts/test/test_steps.py`.

**Cost.** None.
