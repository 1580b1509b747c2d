# A quiet Python client was stranded when its followers were replaced

**Who found it.** An independent test of the clients.

**How it showed.** Three of eight clients still failed every call two minutes later, although their seed worked.

**The cause.** Once a minute, the client asked one of the followers that it knew, and never a seed. TypeScript's code did the same.

**The fix.** If that follower does not answer, both clients ask each seed. A seed's address now stands only for the follower that it last led to.

**The test.** `test_the_seed_is_asked_again_when_a_known_follower_does_not_answer`, in [test_retries.py](../../clients/python/tests/test_retries.py), and
*the seed is asked again when the known followers do not answer*, in [retries.test.ts](../../clients/typescript/test/retries.test.ts).

**The cost.** A Python call waited for seeds that were down, until [a later fix](python-rediscovery-stalls-call.md).
