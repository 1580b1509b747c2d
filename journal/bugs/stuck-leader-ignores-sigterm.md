# A leader that was waiting for its disk did not stop on SIGTERM

**It is fixed.**

**How it showed.** A leader [whose reads hung](hung-disk-keeps-primaries.md) did not exit while they did (`leader_in_a_hung_read_ignores_sigterm.py`). One that [could not read a file at its start](long-read-error.md) went on for 30 s.

**Cause.** After its grace period, the main thread waited for every other thread, with no limit.

**Fix.** [A thread of its own](../../server/node/src/lifecycle.rs) ends the process 4.9 s after the first signal, with a warning and the status 0. That is as safe as a crash, and also works if the main thread is stuck.

**Test.** `a_server_that_is_stuck_in_a_read_stops_on_sigterm_and_loses_nothing`, which failed without the fix.

**Cost.** On a very slow machine a store may not be closed, and is then opened as after a crash. A thread that the kernel holds in an uninterruptible call keeps the process until that call returns, as it would after SIGKILL.

**Review.** Real processes were forced to exit with a write or a sync hanging: under load, at a start, while an empty leader was refilled, in the repair of a MANIFEST, and in `liana recover`. No acknowledged write was lost, and no intact store was taken for damaged.
The deadline is later than a handover's and than any command's. A client that does not read its replies leaves a standalone server only 0.1 s to close its store, which was not enough on busy cores, and did no harm.
The status 0 thus says that the node was asked to stop, and not that it closed its store or was healthy.
