# After an interrupt, the Python client's polls ignored their timeouts

**Who found it.** An independent test of the clients and connectors.

**How it showed.** After a signal had interrupted `poll(None)`, `poll(0.5)` hung until some change came.

**The cause.** The [helper thread](python-interrupt-breaks-client.md) finishes an interrupted call. That call had no end, and the next poll waited for its lock without a limit.

**The fix.** A poll fetches for three seconds at a time, and waits for the lock only until its own deadline.

**The test.** `test_a_poll_keeps_its_timeout_after_an_endless_one_was_interrupted`.

**The cost.** None.
