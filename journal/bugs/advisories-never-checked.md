# The check of advisories could be skipped for ever

**Who found it.** A review of the limits that the documents admitted.

**How it showed.** Without the database of advisories, `make test` printed `SKIPPED` and passed. Only a release would have failed, so nothing had to look at the advisories between releases.

**The fix.** The script fails unless it is told that it may skip, which only `make test` does. The nightly workflow and the release both run `make advisories`.

**The test.** `scripts/test/test_dependencies.py`, with a stand-in for `cargo`. The machine on which this was written cannot fetch the database, so the dependencies have still not been checked against it.

**The cost.** One more nightly job.
