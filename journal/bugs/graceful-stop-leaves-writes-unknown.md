# A graceful stop left a few writes `UNKNOWN`

**Status: fixed.** The script is `writes/graceful_stop_fails_writes_at_exit.py`, and the tests are in `leader/tests/forwarding.rs`.

**How it showed.** On two busy cores, three restarts failed 7, 17 and 14 of about 17,000 puts, all in the stopping leader's region.

**Causes.** There were two.

- The leader exited as soon as it had closed its streams. A follower that had not yet heard of that went on sending writes, which nobody read.
  Fixing that left 0, 1 and 0 failures.
- A leader forgot *all* of its unanswered writes when its connection to any one primary broke. Under a steady load the count never caught up, so a
  later stop did not wait for the last few outcomes.

**Fix.** [The shutdown](../../core/leader/src/shutdown.rs) waits until each follower has unsubscribed, which it does behind its last write, and the network
thread sends once more before it ends. The outcomes that are owed are counted for each primary. No message is new, so it holds in format 10 too.
