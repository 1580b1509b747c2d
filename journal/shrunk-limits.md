# Seeds that shrink the limits

**The problem.** Thousands of seeds passed, and independent tests then found wrong answers that needed [8,193 changes](bugs/miss-during-replace-caches-old-links.md) or [the end of a time slice](bugs/wide-atomic-read-misses-own-write.md). No seed had either. The settings that seeds draw cover only what somebody had thought of making a setting.

**The design.** A [`Limit`](../core/model/src/limit.rs) is a constant with a name and a least value. With `--shrink`, a seed gives about half of them a tiny value, by a hash of the seed and the name. A cluster runs on one thread, so the seed is thread-local, and all nodes agree.
The same seeds give sessions a clock that jumps at random, so that their slices end, and always send clears, purges and `LINK.REPLACE`. The totals say how often each limit was passed, or `never`.

| Option | Why not |
|---|---|
| A field of the settings for each limit | It must be carried to each place that uses it, and production pays a load for it. |
| A thread-local value in every build | The same load. And Cargo unites the features of one build, so the ordinary simulator cannot have a feature that the server lacks. The feature is therefore in the checked build alone, with the fail points. |
| Shrinking in every seed of the checked build | Each seed would get another run, and would no longer cover the bug that it once found. |
| Drawing the values from the seed's generator | A new limit would shift all the others. |

**Results.** The two bugs were planted as they had been, and the seeds of `--shrink` were run from 0.

| Defect | First seed that caught it |
|---|---|
| *fill-drops-changes-silently* | 18 |
| *later-turn-overtakes-writes* | 13 |

**What is left.** Only the limits of the read path have been converted, and only those that cost no promise when they are tiny. The limits on seen versions make a follower refuse more, so the check of promise 7 would have to know them. A limit that no seed looks at, or that is only read as a capacity, is missing from the totals. Seeds send no scans and no `TIMEOUT`.
