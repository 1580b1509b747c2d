# A test of full disks awaits a line that a reopened store never prints

**It is fixed.** The bug was in the test.

**Found by** CI, once.

**How it showed.** `a_store_whose_buffers_have_grown_takes_deletes_and_heals_when_another_program_fills_its_disk` gave up waiting for the buffers to shrink.

**Cause.** The filler made a write to the log fail, which it seldom does, since the clients are idle by then. The store was opened again, with the usual buffers. A store names its buffers only when they change from those, so the line that the test awaited never came.

**Fix.** The test also accepts a store that has been opened again and has named no other buffers since. All that it then demands of the deletes and the data is unchanged.

That path could not be forced in six more runs, so the rest of the test has not been seen to pass on it.
