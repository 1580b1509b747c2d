# A test of full disks awaits a line that a reopened store never prints

**It is fixed.** The bug was in the test.

**Found by** CI, once.

**How it showed.** `a_store_whose_buffers_have_grown_takes_deletes_and_heals_when_another_program_fills_its_disk` gave up waiting for the buffers to shrink.

**Cause.** The filler made a write to the log fail, which it seldom does, since the clients are idle by then. The store was opened again, with the usual buffers. A store names its buffers only when they change from those, so the line that the test awaited never came.

**Fix.** The test also accepts a store that has been opened again and has named no other buffers since. All that it then demands of the deletes and the data is unchanged.

A second reader forced that path on real processes, in one run of five, and the deletes and the data held on it. Such a run does not show that a running store shrinks its buffers, which the usual runs do.

## Its set-up could wait for ever

**Found by** the next run of CI. The test stopped writing once the store had 36 MiB beside its feeds, and then waited, with no limit, for the buffers to grow. That figure counts more than the graph's tables, which alone decide the growth, and they had stayed too small. The test went on as soon as 60 more objects were written by hand.

**Fix.** From that size on, it writes five objects a second, and it fails after 2,000. No assertion has changed.
