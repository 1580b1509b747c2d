# A refused add that is retried follows its shard to another region

**Status: open.** No fix has been tried in code.

**How it showed.** In `refused_add_follows_its_shard_to_another_region.py`, 60 adds with `HOME a ONCE` were refused while a was down. One of a's shards then moved to b, and 11 of the retries were homed in b, although a still had a shard.
Each is made once, and is where it would have been if its first attempt had succeeded. But a refusal must not use up the key, so the retry should be homed as it asks.

**Cause.** A key shard that has left the region [files a placement](bug-keyed-add-homed-elsewhere.md) before the write is made, and gives it to every later attempt. It never learns that the write was refused.
So this takes two moves: the key shard's, and the placed shard's between two attempts with one key.

**A fix to try.** The placed shard, once it has left too, must act as a key shard does: answer with the first attempt if it has one, and otherwise file a further placement, which also turns away a late first attempt.
The follower must then follow a chain of placements, which may return to a shard that it has passed, and each link must last as long as the key. That changes format 10 and the simulator's model.

A follower cannot simply choose again, since another attempt may have been made on the placed shard. If it refused instead, each retry would renew the placement, and the key would never work.
