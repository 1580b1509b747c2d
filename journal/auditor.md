# The auditor: comparing a cache with its source, without a race

Nothing in a cache expires, so an entry that becomes wrong stays wrong, and something must look for such entries. The usual trouble with comparing a cache with its source is that the item may change meanwhile. A difference then has to be checked again
later, and an error in the hottest items, which change most, can never be proved.

Our streams have no such race. A fill is correct at the point in the stream where it arrives, and so is the cache. So the auditor asks for an ordinary fill of an item that the follower already has, and compares the two. It needs no new message and no code in the
leader, and the fill also repairs the entry. We did not try comparing digests of whole shards, because each follower holds a different part of each list, so there is nothing fixed to digest.

The auditor makes two audits a second: one of a random entry, and one of an entry that has just changed. Each may cost the leader a read of its store, which is why there are so few.

| Trial | Audits | Mismatches |
|---|---|---|
| Five regions under `liana bench run` | 2,492 | 0 |
| `liana-sim`, 2,000 seeds with 18,571 faults; a mismatch fails the seed | not counted | 0 |
| Three regions, with the planted defect `dropped-change`, which skips one change in sixteen | 596 | 28 |

In the last trial, `liana status` reported a failure within 2 s of the first render. The benchmark still got 229 wrong answers in 40 s, so the auditor raises an alarm but does not prevent wrong answers.

It has two weaknesses. The changed entry is picked from the changes that arrive, so a change that is lost on the way is found only by the random half of the audits. And if the leader's own cache is wrong in the same way, the two agree.
