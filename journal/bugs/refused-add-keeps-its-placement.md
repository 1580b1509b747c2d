# A refused add that was retried followed its shard to another region

**Status: fixed.**

**How it showed.** In `refused_add_follows_its_shard_to_another_region.py`, 60 adds with `HOME a ONCE` were refused while a was down. One of a's shards then moved to b, and 11 of the retries were homed in b, although a still had a shard.
Each was made once, and was where it would have been if its first attempt had succeeded. But a refusal must not use up the key, so the retry should be homed as it asks.

**Cause.** A key shard that has left the region [files a placement](keyed-add-homed-elsewhere.md) before the write is made, and gives it to every later attempt. It never learns that the write was refused.
So this took two moves: the key shard's, and the placed shard's between two attempts with one key. A follower cannot simply choose again, since another attempt may have been made on the placed shard.

**Fix.** A follower that follows a placement starts over: the chosen shard is now the key shard, and the key is a hash of the one before. If that shard has left too, the follower proposes another to it. So placements form a chain.

A write is still made only once. Under each key of the chain, one shard's log files either the write or a placement, whichever comes first, and answers every other attempt with that, also a late one. The next key and shard depend only on that answer.
So all attempts take one way, whatever configs their followers have. The keys differ, so the way may return to a shard. The attempt that is made has just renewed every placement on its way.

If the region has lost all of its shards meanwhile, the retry is [refused](home-without-shards.md), unless the write has been made.

**Tests.** The stories `a_refused_add_is_made_once_and_at_home_although_the_shards_that_were_chosen_for_it_have_left` and `a_block_that_has_met_a_conflict_is_placed_anew_and_is_not_overtaken_meanwhile` fail without the fix,
and with the planted defect `placed-write-keeps-its-key`. The simulator's model now also follows a placement that is part of a run.

**Cost.** In format 10, a placed write is filed under another key. An attempt takes one more commit for each shard on its way that has left, and needs each of them to be up.
The way grows by one whenever a move falls between a refusal and a retry. A way that takes longer than the write's deadline ends in a refusal, or in `UNKNOWN`.

**Review.** No add was made twice. These attacks were made in the simulator, and the first three are now stories:

- Two followers with opposite configs sent the same adds and blocks at once, while a leader lost power.
- An add was made at the end of a chain whose placements were about to expire, and was retried four minutes later. Without their renewal, it is made twice.
- Format 10 was finalised during the attempts, with a follower or a leader the last to hear of it.
- 60 random runs moved homes, withheld configs, stopped leaders and killed followers. In 24 more, a follower was stopped with its clocks in the middle of an attempt, for longer than the key lasts.

The model still takes every attempt after the first for a retry, on whichever shard, and skips only those that a logged placement turns away. So it is as strict as before.

**Found later.**

- [A delegated block that was retried kept key shards that had left](delegated-block-keeps-its-key-shards.md)
