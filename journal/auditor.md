# An auditor with no excuses

Nothing in a cache expires, so an entry that goes wrong stays wrong. Something must look. The usual trouble with
comparing a cache with its source is that the item changes meanwhile, so a difference has to be checked again
later, and the hottest items, which change most, can never be convicted.

Our stream has no such race. A fill is true at the point where it arrives, and so is the cache. So the auditor
asks for an ordinary fill of something that it has, and compares. It needs no new message and no code in the
leader, and the fill is the repair. We did not try comparing digests of whole shards: each follower holds a
different part of each list, so there is nothing fixed to digest.

It makes two audits a second, one of a random entry and one of an entry that has just changed. Each may cost the
leader a read of its store, which is why there are so few.

| Trial | Audits | Mismatches |
|---|---|---|
| Five regions under `liana bench run` | 2,492 | 0 |
| `liana-sim`, 2,000 seeds with 18,571 faults; a mismatch fails the seed | not counted | 0 |
| Three regions, built with `defects/dropped-change.patch`, which skips one change in sixteen | 596 | 28 |

In the last, `liana status` failed within 2 s of the first render. The benchmark still got 229 wrong answers in
40 s: the auditor is an alarm, and no cure.

A weakness: the changed entry is taken from changes that arrive, so a change that is lost on the way is found only
by the random half. And if the leader's own cache is wrong in the same way, the two agree.
