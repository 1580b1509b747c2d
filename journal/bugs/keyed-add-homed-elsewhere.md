# `OBJ.ADD ... HOME a ONCE` was homed in another region after a home had moved

**How it showed.** After `liana reconfigure home`, 45 of 200 such objects were homed in region b (`keyed_add_homed_in_other_region.py` and `add_with_once_ignores_home.py` in `testing/defects`). Liana's clients always send `ONCE`.

**Cause.** A retry must meet its first attempt in any cluster config, so the key picks one of a fixed set of shards, wherever their homes are now.

**Fix.** The key shard now decides only where the object goes. If it has left the region, the follower proposes a shard that is at home. The key shard files the first proposal under the key, and answers every later attempt with it,
whichever config that attempt's follower has. The follower then makes the write there. A block is placed as a whole in the same way. Forwarding through the outbox would not have served blocks, whose coordinator can be the shard of a new id.

**Test.** The story `adds_with_keys_stay_in_their_region_when_a_key_shard_leaves_and_are_made_once_when_it_returns`, with the planted defect `add-stays-on-key-shard`.

**Cost.** Format 10: an operation and an outcome. Those adds take one more commit, in the other region, and still need the key shard to be up. A block that is placed, or that begins with such an add, waits for its connection's
earlier blocks on the same items instead of joining their chain.

**Review.** An independent reviewer retried keyed adds, alone and in blocks, through two followers at once while homes moved away and back and leaders were killed. Every retry got the first id.
Reading the code showed that [a placement could expire too early](placement-expires-before-its-key.md), which is fixed.
