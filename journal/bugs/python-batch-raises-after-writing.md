# A Python batch raised `InvalidCommand` after 1,000 of its writes had taken effect

**How it showed.** One write had text that cannot be encoded. The error means that nothing changed, and the other writes' results were lost.

**Cause.** If any write of a window could not be encoded, the whole call raised, although earlier windows had been sent.

**Fix.** A write that cannot be encoded gets the error as its own result. So does one of over 16 MiB, in all three clients: a follower hangs up on such a command, which gave every write on the connection an unknown outcome.

**Test.** `test_a_write_that_cannot_be_sent_fails_alone_however_late_in_its_batch`, `a_write_that_is_too_large_fails_alone`, and the like in `connections.test.ts`.

**Cost.** The Rust and TypeScript clients add up the size of each command.

**Review.** An independent reviewer ran the reproduction again, and it held. No new attack was tried.

**Review.** The test of bad values, `test_arguments_that_hiredis_would_crash_on_or_garble_are_refused`, was seen to fail with each of its three checks disabled. Without the first, it crashes the interpreter.

**Found later.**

- [The Python client crashed on a very long number, and garbled a strided `memoryview`](python-client-garbles-odd-values.md)
