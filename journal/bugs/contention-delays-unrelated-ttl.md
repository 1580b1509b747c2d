# Contending blocks made every TTL of a shard late

**Status: fixed with no fault,** from format 14 on. It is open during an outage.

**Who found it.** An independent test of transactions.

**How it showed.** In [the reproduction](../../testing/defects/limits/contention_delays_unrelated_ttl.py), blocks check a short-lived story, and then wait for a hot counter. An object that no block named outlived its TTL of 60 s by 11.3 s.

**Cause.** A shard's age [stops](../isolated-blocks.md#expiry) when a held object is 2.5 s past its deadline. That was meant to take an outage, but a block that waits for another lock holds its own for as long.

**Fix.** When an expiry meets a lock, the shard tells the block's other shards to stop waiting. A block that has all of its locks is left to finish. Any other is `UNAVAILABLE`. The TTL was then 0.4 s late.

**Failed attempts.** We first cancelled the holder. That also cancelled a block whose decider had only stalled, which an existing story caught.
We then let a block that had stopped waiting try again. It found its story absent, but a refusal waits for every vote, so it still took a turn at the counter, and as the oldest. Only 11 blocks were made.

**Test.** `a_block_that_keeps_an_expiry_waiting_stops_waiting_before_the_shards_age_stops`.

**Cost.** A new step in format 14, sent twice at most for each expiry that waits. A block can no longer wait for seconds beyond its object's deadline.
The reproduction offers five times what the counter can take, on stories that live for a second. It made 378 blocks before, and makes 44: most turns now go to blocks whose story had gone before they came.

## What is left

While a block's decider is away, nothing can end its lock, and the age still stops. That is [a known issue](../../docs/known-issues.md). We built none of these:

| Option | Why not |
|---|---|
| Make up the stopped time afterwards | TTLs and `ONCE` keys that began meanwhile would end early. |
| Let readers see the object absent if the block only checks it | An inverse link that arrives after that passes the lock, and the purge would take it. |
| Move the held object's deadline | Its version would have two states, on which hedges and fallbacks rely, or else change with no write. |
| Give followers a second age, by which they hide objects | It would work. It changes every watermark that is stored or sent. |
