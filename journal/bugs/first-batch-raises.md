# A new client's batch raised, and was emptied

**Who found it.** An independent test of the clients and connectors, in Python. TypeScript did the same.

**How it showed.** While no follower answered, a client's first `send` raised, although a batch should give each write its error. A second `send` then reported no failure, and wrote nothing.

**The cause.** The error of the first discovery escaped, after the batch had given up its writes.

**The fix.** That error is each write's outcome.

**The tests.** `test_a_new_clients_batch_gives_an_error_for_each_write_if_no_follower_answers`, and its namesake in `retries.test.ts`.

**The cost.** A large batch looks for the followers once for each of its rounds.
