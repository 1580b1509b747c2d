# A large batch ended the TypeScript application's process

**How it showed.** A batch of 1,000 strings of 600 KB threw an error that nothing could catch.

**Cause.** All commands of one tick were joined into one string, which was over V8's limit.

**Fix.** Commands are written in pieces of about 1 MiB. All three clients also keep only 8 MiB of a batch in flight, since the rest would wait until it timed out.

**Test.** "commands that together exceed the longest string do not end the process" in `connections.test.ts`, and each client's test of its windows.

**Cost.** A batch of large writes takes a round trip for each 8 MiB.

**Review.** An independent reviewer ran the reproduction again, and it held. No new attack was tried.

**Review.** A second reviewer sent batches of 150,000 small writes, and of 120 MB in characters of three bytes, through the Python and TypeScript clients, and each write succeeded. TypeScript blocks of 200,000 writes and of 600 MB were refused with `InvalidCommand`.
