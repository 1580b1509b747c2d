# A bulk import dated links by its own machine's clock

**Status: fixed.**

**How it showed.** Found by an independent test of the operator's tools. `import --bulk` and `--replace-lists` ran on a machine whose clock was a day ahead, and their links stayed on top of their lists (`testing/defects/tools/bulk_import_dates_links_by_own_clock.py`).

**Cause.** They send each link with a time, and took the default from the local clock.

**Fix.** They take it from a follower, whose clock the other nodes correct. `INFO` gives that in Redis's field `server_time_usec`. A shard's version would have served too, but asking for one needs an admin. A follower of the previous release lacks the field, so until the followers are upgraded the local clock is still used.

**Tests.** `clocks::the_wrong_clock_of_an_imports_machine_dates_no_link`, which fails on 1d5d46e6.

**Cost.** One command for each import.
