# One gate for reads

## The problem

Six places in the follower each judged a part of "may this reader see this state?", and a hit and a miss did so in different code. A miss had seven ways to an answer, with three tables of requests.
The choice of a source had 46 fields, 21 of them times, and its state was implied by which were set. The last rule to be added, for bulk loads, had ended up in 24 files.
Plans, atomic reads and live loads all change the read path, so each would have paid that again.

## What we did

| Move | Result |
|---|---|
| [`fallback/`](../core/follower/src/fallback/mod.rs) | Seven files from four folders and the root, under one essay. The detours left `Source`, which then needed no cache. |
| [The gate](../core/follower/src/gate/mod.rs) | `may_read` judges the shard, and `may_show` a state, from a `Demand` and `Facts`. Only `may_show` makes the value that can be encoded. |
| [A summary](../core/follower/src/gate/summary.rs) | One function folds and judges a command's answers, hits and misses alike. |
| [`core/source`](../core/source/src/lib.rs) | A crate. `Source` has 16 fields, two sets of named states, one table of 21 timers, and seven asserted invariants. |
| [Side reads](../core/follower/src/reads/side_reads.rs) | One table, one sweep for deadlines, one pager and one completion, for closed queries too. |

## The choices

These were decided by reading, except where there are numbers.

- **Two functions, and not one.** A shard is judged before a leader is asked, and a state when it comes, seconds later. Asking all of the first question again then would change behaviour, since a watermark's wall-clock time can fall.
  So a read that is only held asks the last rules again, through `may_go_on`.
- **A plain `Demand`, and not a trait with one implementation for hits and one for jobs.** The trait would have let a hit compute only what it needs, but each option would again be translated twice.
- **The summary is judged at each answer, and not once at the command's end.** A command's earlier answers may have been sent by then, and holding them back would change behaviour. A rule that must fail a command whole has to hold its replies.
- **One table of timers for the whole source.** We had planned three structs, for the stream, the reach and the route, each with its own times. But the route reads the times of both others, so the split would have been made of accessors.

## The checks

**Fingerprints.** The first four moves were made in turn on d8c3579b, and then rebased. A fingerprint covers every message of every run, with its time. Each cell is from `liana-sim --seeds A..B`.

| Build | 0..200 | 200..2500 | 0..200, `--damage` | 200..2500, `--damage` |
|---|---|---|---|---|
| d8c3579b | 9d0d691bbc6716b8 | 0cb8bdd26536521c | 8e787d46daa5bbe5 | 00247db4147e1f06 |
| With `fallback/` | the same | | the same | |
| And the gate | the same | | | |
| And the summary | the same | | | |
| And `core/source` | the same | the same | the same | the same |

The last column of the next table came after these runs. All but the first were built with debug assertions, so the source's invariants held on those 5,000 runs. The side reads may reorder messages, so they were only required to pass. 400 seeds did, 200 with `--damage`, and every story.

**Planted defects.** After all five moves, each of the 60 in the two crates was caught: 55 by their stories, and five by a seed below 60.

**Instructions**, by `benchmarks/measure/instructions.sh`, in optimized builds without the recorded profile. Each figure is from one run. The side reads are not in these builds, and are not on a hit's path.

| | d8c3579b | The four moves | With one lookup, inlined |
|---|---|---|---|
| A hit of `OBJ.GET`, in pipelines | 1,510 | 1,531 (+1.4%) | 1,460 (-3.3%) |
| A `READ` of ten hits, in pipelines | 15,630 | 15,962 (+2.1%) | 15,532 (-0.6%) |
| The same, by itself | 21,728 | 22,106 (+1.7%) | 21,846 (+0.5%) |
| A miss of `OBJ.GET` | 8,619 | 8,611 | 8,527 |

The middle column missed the limit of 2%. We had written a hit's lookup twice, so that the compiler could drop the rules for options from one copy. It then called the lookup and the encoder out of line.

## What did not go as planned

**The code grew.** We expected about 700 lines fewer. Without tests, comments, imports and attributes, the follower had 12,140 lines, and the two crates now have about 12,560. Little was really written twice:
the six places held six different rules, and naming their inputs and verdicts takes lines. The side reads alone added 47. The follower's own crate is a tenth smaller.

**Why nothing caught `token-ignored-after-fallback`.** We expected that defect to give a stale answer. But a second rule takes a token that is ahead of the watermark for lost, and the checks accept any refusal in a region that is cut off.
The client would have been told to start a new session for no reason. The new story demands the right error.

**Behaviour that did change**, where two rules became one. No seed showed the first two.

- With both `SESSION` and `UPTO`, a hit judged the token's witnesses by the higher of the two floors, and the partition by the token's own. Both now use the token's, so a few such reads are no longer passed on, with the same answer.
- While an iteration is over its budget for replies, an overdue object counts at its stored size, and may wait a tick.
- Large answers of a closed replica share the pager's 4 MiB, where they came one at a time. A closed query that cannot be sent is given up on the next tick, and not at once.
