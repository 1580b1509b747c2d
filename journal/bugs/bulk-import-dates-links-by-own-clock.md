# A bulk import dated links by its own machine's clock

**Status: fixed.**

**How it showed.** Found by an independent test of the operator's tools. `import --bulk` and `--replace-lists` ran on a machine whose clock was a day ahead, and their links stayed on top of their lists (`testing/defects/tools/bulk_import_dates_links_by_own_clock.py`).

**Cause.** They send each link with a time, and took the default from the local clock.

**Fix.** They take it from `INFO`, which gives the latest time that both the follower and some primary have reached. A shard's version would have served too, but asking for one needs an admin. A follower of the previous release lacks the field, so until the followers are upgraded the local clock is still used.

**What failed.** Our first fix used the follower's corrected clock alone. For some seconds after a jump ahead, a follower must believe that clock, since it may have been stopped. Our copy of the script had left the follower's clock out, and an independent test of the fix found that.

**Tests.** `clocks::the_wrong_clock_of_an_imports_machine_dates_no_link`, which moves the clocks of the command and of its follower.

**Cost.** One command for each import.
